// Committed, held and free capacity, of one site or of the city.

import { createHtml, createSpan } from "./dom.js";
import { formatDecimal, formatPercent } from "./format.js";

/** @type {{key: keyof Amounts, label: string, units: string[], base: number}[]} */
const RESOURCES = [
  { key: "accelerator_slots", label: "Slots", units: [""], base: 1 },
  { key: "memory_mib", label: "Memory", units: [" MiB", " GiB", " TiB"], base: 1024 },
  { key: "uplink_mbps", label: "Uplink", units: [" Mbit/s", " Gbit/s"], base: 1000 },
];

/** @typedef {Record<"capacity" | "committed" | "held" | "offline", Amounts>} Usage */

/**
 * Returns the fullest resource, with its committed and held share of the capacity that is not offline.
 * @param {Usage} usage
 */
export const findFullestResource = ({ capacity, committed, held, offline }) =>
  RESOURCES.map(({ key, label }) => ({
    label,
    load: (committed[key] + held[key]) / (capacity[key] - offline[key] || 1),
  })).reduce((fullest, resource) => (resource.load > fullest.load ? resource : fullest));

/** @param {[className: string, fraction: number][]} segments */
export function createMeter(segments) {
  const meter = createSpan("meter");
  for (const [className, fraction] of segments.filter(([, fraction]) => fraction > 0)) {
    meter.appendChild(createSpan(className)).style.width = formatPercent(fraction, 1);
  }
  return meter;
}

/** @param {Usage[]} usages */
export function createCapacityRows(usages) {
  const cells = RESOURCES.flatMap(({ key, label, units, base }) => {
    const [capacity, committed, held, offline] = /** @type {const} */ ([
      "capacity",
      "committed",
      "held",
      "offline",
    ]).map((kind) => usages.reduce((sum, usage) => sum + usage[kind][key], 0));
    /** @param {number} amount */
    const formatAmount = (amount) => {
      const power = units.findLastIndex((_, index) => index === 0 || amount >= base ** index);
      return formatDecimal(amount / base ** power) + units[power];
    };
    const free = `${formatAmount(Math.max(0, capacity - committed - held - offline))} free`;
    const meter = createMeter([
      ["committed", committed / (capacity || 1)],
      ["held", held / (capacity || 1)],
      ["offline", offline / (capacity || 1)],
    ]);
    meter.role = "img";
    meter.title = `${formatAmount(committed)} committed, ${formatAmount(held)} held, ${formatAmount(offline)} offline, ${free} of ${formatAmount(capacity)}`;
    return [
      createSpan("muted", label),
      meter,
      createSpan("number", formatPercent((committed + held) / (capacity - offline || 1))),
      createSpan("number muted", free),
    ];
  });
  return createHtml("div", { class: "capacity" }, ...cells);
}
