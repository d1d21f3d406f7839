// Formats numbers, times and the API's codes.

const COUNT_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const DECIMAL_FORMAT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const EXACT_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 3 });
const CLOCK_FORMAT = new Intl.DateTimeFormat("en", { timeStyle: "medium", hourCycle: "h23" });
const ZONED_FORMAT = new Intl.DateTimeFormat("en", { timeStyle: "long", hourCycle: "h23" });

/** @param {number} count */
export const formatCount = (count) => COUNT_FORMAT.format(count);

/** @param {number} value */
export const formatDecimal = (value) => (value >= 100 ? formatCount(value) : DECIMAL_FORMAT.format(value));

/** @type {(count: number, singular: string, plural?: string) => string} */
export const formatQuantity = (count, singular, plural = `${singular}s`) =>
  `${formatCount(count)} ${count === 1 ? singular : plural}`;

/** @type {(fraction: number, digitCount?: number) => string} */
export const formatPercent = (fraction, digitCount = 0) => `${(100 * fraction).toFixed(digitCount)}%`;

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  if (durationMs < 10) return `${Number(durationMs.toFixed(1))} ms`;
  if (durationMs < 1000) return `${formatCount(durationMs)} ms`;
  if (durationMs < 120_000) return `${formatDecimal(durationMs / 1000)} s`;
  return `${formatDecimal(durationMs / 60_000)} min`;
}

/** @param {number} latencyMs a round trip or its limit, which rounding could make look equal */
export const formatLatency = (latencyMs) => `${EXACT_FORMAT.format(latencyMs)} ms`;

/** @param {number} timeMs as a scenario's at_ms */
export const formatScenarioTime = (timeMs) => `${EXACT_FORMAT.format(timeMs / 1000)} s`;

/** @param {number} timeMs Unix time */
export const formatClockTime = (timeMs) => CLOCK_FORMAT.format(timeMs);

/** @param {number} timeMs Unix time */
export const formatZonedTime = (timeMs) => ZONED_FORMAT.format(timeMs);

/** @param {string} code such as no_capacity */
export const formatCode = (code) => code.replaceAll("_", " ");
