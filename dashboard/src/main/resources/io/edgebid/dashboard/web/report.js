// The entry point of report.html, which shows the run that is embedded in it.

import {
  ANSWER_DEADLINE_MS,
  createDurationFigure,
  drawAnswerChart,
  drawCountBars,
  drawWaitChart,
  drawWaitDistribution,
} from "./charts.js";
import { describeCause, describeDecline, describeRefusal } from "./codes.js";
import { createFigure, createHtml, createId, createSpan, createTable, getElement } from "./dom.js";
import {
  formatCode,
  formatCount,
  formatDuration,
  formatLatency,
  formatPercent,
  formatQuantity,
  formatScenarioTime,
} from "./format.js";
import { CityMap } from "./map.js";

/** @type {Run} */
const run = JSON.parse(getElement("run").textContent ?? "");

function showVerdict() {
  const { violation_count: count, violations } = run;
  getElement("verdict").classList.add(count ? "critical" : "good");
  getElement("verdict").append(
    createSpan("value", count ? `✕ Failed: ${formatQuantity(count, "violation")}` : "✓ Passed: no violations"),
    createSpan(
      "muted",
      "Checked: capacity, single ownership, durability, answer deadline, placement limits and hold expiry.",
    ),
  );
  showTable(
    "violations",
    ["Promise", "Rule", "Time", "Site", "Task", "Detail"],
    violations.map(({ promise, rule, time_us, site, task, message }) => [
      promise,
      formatCode(rule),
      `${((time_us - run.start_us) / 1e6).toFixed(3)} s`,
      createId(site),
      createId(task ?? ""),
      message,
    ]),
  );
  getElement("violations").append(
    createSpan("muted", count > violations.length ? `report.json lists all ${formatCount(count)}.` : ""),
  );
}

/** @param {FaultMark} fault */
function describeFault({ event, machines }) {
  const { op, site, machine, disk, sites, others, one_way: isOneWay, from, to, rtt_ms: rttMs = 0 } = event;
  if (op === "heal") return "heal the network";
  if (op === "set_link") return `set the round trip between ${from} and ${to} to ${formatLatency(rttMs)}`;
  if (sites)
    return `partition ${sites.join(", ")} from ${others?.join(", ") ?? "the other sites"}${isOneWay ? ", one way" : ""}`;
  return `${op} machine ${machines?.join(", ") || machine} of ${site}${disk ? `, disk ${disk}` : ""}`;
}

/** @type {(id: string, headings: string[], rows: (Node | string)[][]) => void} */
const showTable = (id, headings, rows) => {
  getElement(id).hidden = rows.length === 0;
  getElement(id).append(createTable(headings, rows));
};

function showFaults() {
  showTable(
    "faults",
    ["Time", "Fault"],
    run.faults.map((fault) => [formatScenarioTime(fault.time_ms), describeFault(fault)]),
  );
  showTable(
    "unanswered",
    ["Site", "Requests", "Due", "Verdict"],
    run.unanswered.map(({ site, excused, count, first_ms: firstMs, last_ms: lastMs }) => [
      createId(site),
      formatCount(count),
      `${formatScenarioTime(firstMs)} to ${formatScenarioTime(lastMs)}`,
      excused ? "Excused: too many of the site's voters were down or cut off" : "Violation: the site had a quorum",
    ]),
  );
}

function showFigures() {
  const { request_count: requestCount, wait_ms: wait } = run;
  const { placed_count: placedCount, refused_count: refusedCount } = run.activity.total;
  const moveCount = Object.values(run.moves_by_cause).reduce((sum, count) => sum + count, 0);
  const unknownCount = requestCount - placedCount - refusedCount;
  getElement("figures").append(
    createFigure("Requests", formatCount(requestCount), `${formatCount(unknownCount)} unanswered`),
    createFigure(
      "Placed",
      formatCount(placedCount),
      `${formatPercent(placedCount / (requestCount || 1), 1)} of requests`,
    ),
    createFigure(
      "Refused",
      formatCount(refusedCount),
      `${formatPercent(refusedCount / (requestCount || 1), 1)} of requests`,
    ),
    createDurationFigure("Wait", wait, wait.max > ANSWER_DEADLINE_MS),
    createDurationFigure("Service gap", run.service_gap_ms),
    createDurationFigure("Source release", run.source_release_ms),
    createDurationFigure("Time to ready", run.time_to_ready_ms),
    createFigure("Moves", formatCount(moveCount), "of running tasks between sites"),
  );
  if (unknownCount > 0) {
    const note = `Without ${formatQuantity(unknownCount, "unanswered request")}. The wait's percentiles above count those that ended as unknown.`;
    for (const id of ["wait-chart", "wait-distribution"]) getElement(id).after(createSpan("muted", note));
  }
  // The lines indented by two spaces repeat the violations.
  getElement("summary").append(createHtml("pre", {}, run.summary.replaceAll(/\n {2}\S.*/g, "")));
  drawCountBars(getElement("refusals"), run.activity.refusals_by_reason, "No refusals", describeRefusal);
  drawCountBars(getElement("candidates"), run.candidates_by_reason, "None", describeDecline);
  drawCountBars(getElement("causes"), run.moves_by_cause, "No moves", describeCause);
  const rounds = Object.entries(run.requests_by_round_count).map(([rounds, count]) => [
    formatQuantity(Number(rounds), "round"),
    count,
  ]);
  drawCountBars(getElement("rounds"), Object.fromEntries(rounds), "No answers");
}

/** @type {(counts: Record<string, number>, describe: (code: string) => string) => string} */
const formatCounts = (counts, describe) =>
  Object.entries(counts)
    .sort(([, first], [, second]) => second - first)
    .map(([code, count]) => `${describe(code)} ${formatCount(count)}`)
    .join(", ");

/** @type {(durations: Percentiles, rank: "p50" | "p99" | "max") => string} */
const formatRank = (durations, rank) => (durations.count ? formatDuration(durations[rank]).replace(" ", "\u00a0") : "");

/** @param {(siteId: string) => void} showOnMap */
function showSites(showOnMap) {
  showTable(
    "sites",
    [
      "Site",
      "Requests",
      "Wait p50",
      "p99",
      "Max",
      "p99 with penalties",
      "Unanswered",
      "Refused",
      "Why",
      "Its candidates",
      "Won",
      "Their wait p99",
    ],
    run.site_summaries.map((summary) => {
      const button = createHtml("button", { type: "button" }, createId(summary.site));
      button.onclick = () => showOnMap(summary.site);
      return [
        button,
        formatCount(summary.request_count),
        formatRank(summary.wait_ms, "p50"),
        formatRank(summary.wait_ms, "p99"),
        formatRank(summary.wait_ms, "max"),
        formatRank(summary.penalized_wait_ms, "p99"),
        formatCount(summary.unknown_count),
        formatCount(summary.refused_count),
        formatCounts(summary.refusals_by_reason, describeRefusal),
        formatCounts(summary.candidates_by_reason, describeDecline),
        formatCount(summary.won_wait_ms.count),
        formatRank(summary.won_wait_ms, "p99"),
      ];
    }),
  );
  const note =
    "A penalty counts a missing answer as 2 s, and before any fault also a refusal for time or overload. A site's button selects it on the map.";
  getElement("sites").append(createSpan("muted", note));
}

/** Returns the function that selects a site. */
function showMap() {
  const [outgoing, incoming] = [Map.groupBy(run.flows, (flow) => flow.from), Map.groupBy(run.flows, (flow) => flow.to)];
  /** @param {Flow[]} flows */
  const formatTotal = (flows = []) => formatCount(flows.reduce((sum, flow) => sum + flow.count, 0));
  const refusingSites = new Set(run.site_summaries.filter((site) => site.refused_count).map((site) => site.site));
  /** @type {{tone: Tone, symbol: string}} */
  const badge = { tone: "warning", symbol: "!" };
  const sites = run.sites.map(({ location, slot_count: slotCount, peak_load: load }) => ({
    location,
    badge: refusingSites.has(location.id) ? badge : undefined,
    slotCount,
    load,
    description: `Peak load ${formatPercent(load)}, ${formatTotal(outgoing.get(location.id))} tasks out, ${formatTotal(incoming.get(location.id))} in`,
  }));
  /** @param {string | null} siteId */
  const selectSite = (siteId) => {
    map.showSites(sites, siteId);
    const selected = sites.find((site) => site.location.id === siteId);
    getElement("map-selection").replaceChildren(
      ...(selected ? [createId(selected.location.id), `: ${selected.description}`] : []),
    );
    map.showFlows(run.flows.filter((flow) => siteId === null || flow.from === siteId || flow.to === siteId));
  };
  const map = new CityMap(getElement("map"), getElement("map-legend"), selectSite);
  selectSite(null);
  return selectSite;
}

function drawCharts() {
  const marks = run.faults.map((fault) => ({ timeMs: fault.time_ms, label: describeFault(fault) }));
  drawWaitDistribution(getElement("wait-distribution"), run.activity);
  drawWaitChart(getElement("wait-chart"), run.activity, formatScenarioTime, marks);
  drawAnswerChart(getElement("answer-chart"), run.activity, formatScenarioTime, marks, run.unanswered_counts);
}

document.title = `${run.name ?? "Run"} · edgebid report`;
getElement("subject").append(createId(run.name ?? "Run"));
getElement("scope").append(
  `${formatQuantity(run.sites.length, "site")}, ${formatQuantity(run.faults.length, "fault event")}`,
);
showVerdict();
showFaults();
showFigures();
const selectSite = showMap();
showSites((siteId) => {
  selectSite(siteId);
  getElement("map-card").scrollIntoView({ block: "nearest" });
});
new ResizeObserver(drawCharts).observe(getElement("wait-chart"));
