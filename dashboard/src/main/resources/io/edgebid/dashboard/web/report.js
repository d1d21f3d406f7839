// The entry point of report.html, which shows the run that is embedded in it.

import { ANSWER_DEADLINE_MS, drawAnswerChart, drawCountBars, drawWaitChart, drawWaitDistribution } from "./charts.js";
import { createFigure, createHtml, createId, createSpan, createTable, getElement } from "./dom.js";
import { formatCode, formatCount, formatDuration, formatPercent, formatQuantity } from "./format.js";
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
  if (count === 0) return;
  getElement("violations").hidden = false;
  getElement("violations").append(
    createTable(
      ["Promise", "Rule", "Time", "Site", "Task", "Detail"],
      violations.map(({ promise, rule, time_us, site, task, message }) => [
        promise,
        formatCode(rule),
        `${((time_us - run.start_us) / 1e6).toFixed(3)} s`,
        createId(site),
        createId(task ?? ""),
        message,
      ]),
    ),
    createSpan("muted", count > violations.length ? `report.json lists all ${formatCount(count)}.` : ""),
  );
}

/**
 * @param {string} name
 * @param {Percentiles} durations
 */
function createDurationFigure(name, { count, p50, p99, max }, isCritical = false) {
  return createFigure(
    `${name}, p99`,
    count ? formatDuration(p99) : "–",
    count ? `p50 ${formatDuration(p50)}, max ${formatDuration(max)}` : "No samples",
    isCritical ? "critical" : "neutral",
  );
}

function showFigures() {
  const { request_count: requestCount, wait_ms: wait } = run;
  const { placed_count: placedCount, refused_count: refusedCount } = run.activity.total;
  const moveCount = run.flows.reduce((sum, flow) => sum + flow.count, 0);
  const unknownCount = requestCount - placedCount - refusedCount;
  getElement("figures").append(
    createFigure("Requests", formatCount(requestCount), `${formatCount(unknownCount)} with unknown outcome`),
    createFigure("Placed", formatCount(placedCount), `${formatPercent(run.placed_share, 1)} of a central scheduler`),
    createFigure(
      "Refused",
      formatCount(refusedCount),
      `${formatPercent(refusedCount / (requestCount || 1), 1)} of requests`,
    ),
    createDurationFigure("Wait", wait, wait.max > ANSWER_DEADLINE_MS),
    createDurationFigure("Service gap", run.service_gap_ms),
    createDurationFigure("Source release", run.source_release_ms),
    createDurationFigure("Time to ready", run.time_to_ready_ms),
    createFigure("Moves", formatCount(moveCount), `on ${formatQuantity(run.flows.length, "route")} between sites`),
  );
  // The lines indented by two spaces repeat the violations.
  getElement("summary").append(createHtml("pre", {}, run.summary.replaceAll(/\n {2}\S.*/g, "")));
  drawCountBars(getElement("refusals"), run.activity.refusals_by_reason, "No refusals");
  const rounds = Object.entries(run.requests_by_round_count).map(([rounds, count]) => [
    formatQuantity(Number(rounds), "round"),
    count,
  ]);
  drawCountBars(getElement("rounds"), Object.fromEntries(rounds), "No answers");
}

function showMap() {
  const [outgoing, incoming] = [Map.groupBy(run.flows, (flow) => flow.from), Map.groupBy(run.flows, (flow) => flow.to)];
  /** @param {Flow[]} flows */
  const formatTotal = (flows = []) => formatCount(flows.reduce((sum, flow) => sum + flow.count, 0));
  const sites = run.sites.map(({ location, slot_count: slotCount, peak_load: load }) => ({
    location,
    slotCount,
    load,
    description: `Peak load ${formatPercent(load)}, ${formatTotal(outgoing.get(location.id))} moves out, ${formatTotal(incoming.get(location.id))} in`,
  }));
  /** @param {string | null} siteId */
  const selectSite = (siteId) => {
    map.showSites(sites, siteId);
    map.showFlows(run.flows.filter((flow) => siteId === null || flow.from === siteId || flow.to === siteId));
  };
  const map = new CityMap(getElement("map"), getElement("map-legend"), selectSite);
  selectSite(null);
}

function drawCharts() {
  drawWaitDistribution(getElement("wait-distribution"), run.activity);
  drawWaitChart(getElement("wait-chart"), run.activity, formatDuration);
  drawAnswerChart(getElement("answer-chart"), run.activity, formatDuration);
}

document.title = `${run.name ?? "Run"} · edgebid report`;
getElement("subject").append(createId(run.name ?? "Run"));
getElement("scope").append(
  `${formatQuantity(run.sites.length, "site")}, ${formatQuantity(run.fault_count, "fault event")}`,
);
showVerdict();
showFigures();
showMap();
new ResizeObserver(drawCharts).observe(getElement("wait-chart"));
