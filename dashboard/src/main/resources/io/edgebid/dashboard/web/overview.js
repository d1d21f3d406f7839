// The top row: site health, city capacity and the period's totals.

import { createCapacityRows } from "./capacity.js";
import { ANSWER_DEADLINE_MS, countAnswers, createDurationFigure } from "./charts.js";
import { createFigure, createSpan, getElement, updateChildren } from "./dom.js";
import { formatCount, formatPercent, formatQuantity } from "./format.js";
/** @import { SiteHealth } from "./site-health.js" */

/** @param {SiteHealth[]} sites */
function createHealthFigure(sites) {
  /** @param {Tone} tone */
  const countSites = (tone) => sites.filter((site) => site.conditions[0]?.tone === tone).length;
  const counts = {
    unreachable: countSites("critical"),
    degraded: countSites("warning"),
    connecting: countSites("neutral"),
  };
  const healthyCount = sites.length - counts.unreachable - counts.degraded - counts.connecting;
  const details = Object.entries(counts).flatMap(([label, count]) => (count ? [`${formatCount(count)} ${label}`] : []));
  const tone = /** @type {Tone[]} */ (["critical", "warning", "neutral"]).find(countSites) ?? "good";
  return createFigure(
    "Healthy sites",
    `${formatCount(healthyCount)} of ${formatCount(sites.length)}`,
    details.join(", ") || "Each tolerates a crash",
    tone,
  );
}

/** @param {Feed} feed */
function createActivityFigures({ activity: { total, service_gap_ms: serviceGap }, peak_placed_count: peakCount }) {
  const answerCount = countAnswers(total);
  const wait = { count: answerCount, p50: total.p50_ms, p99: total.p99_ms, max: total.max_ms };
  /** @param {string} detail */
  const selectDetail = (detail) => (answerCount ? detail : "No requests");
  return [
    createFigure("Placed", formatCount(total.placed_count), selectDetail(`Peak ${formatCount(peakCount)}/s`)),
    createFigure(
      "Refused",
      formatCount(total.refused_count),
      selectDetail(`${formatPercent(total.refused_count / answerCount, 1)} of requests`),
      total.refused_count ? "warning" : "neutral",
    ),
    createDurationFigure("Wait", wait, total.p99_ms > ANSWER_DEADLINE_MS),
    createDurationFigure("Service gap", serviceGap),
  ];
}

/** @type {(sites: SiteHealth[], feed: Feed) => void} */
export const showOverview = (sites, feed) => {
  const usages = sites.flatMap(({ status, load, offline }) =>
    status && load !== null ? [{ ...status, offline }] : [],
  );
  const unknownCount = sites.length - usages.length;
  getElement("capacity-scope").hidden = unknownCount === 0;
  updateChildren(getElement("capacity-scope"), `without ${formatQuantity(unknownCount, "silent site")}`);
  updateChildren(getElement("health"), createHealthFigure(sites));
  updateChildren(
    getElement("capacity"),
    usages.length ? createCapacityRows(usages) : createSpan("muted", "Unknown until a site answers"),
  );
  updateChildren(getElement("figures"), ...createActivityFigures(feed));
};
