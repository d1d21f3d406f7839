// Draws the wait and refusal charts of an Activity, each to the size of its container.

import { createFigure, createHtml, createSpan, createSvg, updateChildren } from "./dom.js";
import { formatCode, formatCount, formatDecimal, formatDuration } from "./format.js";

export const ANSWER_DEADLINE_MS = 2000;
const LABEL_CHARACTER_PIXELS = 7;
const MARGIN = { minLeft: 50, right: 10, top: 8, bottom: 20 };
const TIME_TICKS_MS = [20, 50, 100, 200, 500, 1e3, 2e3, 5e3, 1e4, 3e4, 6e4, 12e4, 3e5, 6e5, 18e5, 36e5];
const MIN_TIME_TICK_PIXELS = 72;

/** @typedef {(timeMs: number) => string} TimeFormatter */
/** @typedef {{timeMs: number, label: string}} TimeMark */

/** An SVG with a value axis, divided into equal columns. */
class Plot {
  /**
   * @param {HTMLElement} container
   * @param {string} description
   * @param {number[]} columnValues the highest value of each column
   * @param {(value: number) => string} formatValue
   */
  constructor(container, description, columnValues, formatValue) {
    this.container = container;
    this.svg = createSvg("svg", { role: "img", "aria-label": description });
    const peak = Math.max(1, ...columnValues);
    const magnitude = 10 ** Math.max(0, Math.floor(Math.log10(peak / 4)));
    const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude * 4 >= peak) ?? 10);
    this.maxValue = Math.ceil(peak / step) * step;
    const labelLength = Math.max(formatValue(this.maxValue).length, formatValue(this.maxValue - step).length);
    this.left = Math.max(MARGIN.minLeft, (labelLength + 1) * LABEL_CHARACTER_PIXELS);
    this.width = Math.max(1, container.clientWidth - this.left - MARGIN.right);
    this.height = Math.max(1, container.clientHeight - MARGIN.top - MARGIN.bottom);
    this.columnValues = columnValues;
    this.columnWidth = this.width / columnValues.length;
    for (let value = 0; value <= this.maxValue; value += step) {
      const y = this.toY(value);
      this.addPath("grid", `M${this.left},${y}h${this.width}`);
      this.svg.append(createSvg("text", { x: this.left - 7, y: y + 4, "text-anchor": "end" }, formatValue(value)));
    }
  }

  /** @param {number} column */
  toX = (column) => this.left + column * this.columnWidth;

  /** @param {number} value */
  toY = (value) => MARGIN.top + this.height * (1 - value / this.maxValue);

  /** @type {(className: string, path: string) => void} */
  addPath = (className, path) => this.svg.append(createSvg("path", { class: className, d: path }));

  /** @type {(column: number, label: string) => void} */
  addLabel = (column, label) =>
    this.svg.append(createSvg("text", { x: this.toX(column), y: this.toY(0) + 16, "text-anchor": "middle" }, label));

  /** @type {(className: string, values: number[], baselines?: number[]) => void} */
  addBars = (className, values, baselines = []) => {
    const width = this.columnWidth * 0.8;
    const bars = values.map((value, column) => {
      // One refusal among thousands of placements must stay visible.
      const height = Math.max(2, this.toY(0) - this.toY(value));
      return value
        ? `M${this.toX(column + 0.1)},${this.toY(baselines[column] ?? 0)}v${-height}h${width}v${height}z`
        : "";
    });
    this.addPath(`bars ${className}`, bars.join(""));
  };

  /**
   * The line has a gap at each null. "h0" draws an isolated value as a dot.
   * @type {(className: string, values: (number | null)[]) => void}
   */
  addLine = (className, values) => {
    const points = values.map((value, column) =>
      value === null ? "" : `${values[column - 1] == null ? "M" : "L"}${this.toX(column + 0.5)},${this.toY(value)}h0`,
    );
    this.addPath(`line ${className}`, points.join(""));
  };

  /** @type {(activity: Activity, formatTime: TimeFormatter) => void} */
  addTimeAxis = ({ start_ms: startMs, bucket_ms: bucketMs, buckets }, formatTime) => {
    const minTickMs = (MIN_TIME_TICK_PIXELS / this.columnWidth) * bucketMs;
    const tickMs = TIME_TICKS_MS.find((candidate) => candidate >= minTickMs) ?? minTickMs;
    // The label of a later tick would be cut off.
    const lastMs = startMs + buckets.length * bucketMs - minTickMs / 4;
    for (let timeMs = Math.ceil(startMs / tickMs) * tickMs; timeMs <= lastMs; timeMs += tickMs) {
      this.addLabel((timeMs - startMs) / bucketMs, formatTime(timeMs));
    }
  };

  /** @type {(activity: Activity, marks: TimeMark[]) => void} */
  addMarks = ({ start_ms: startMs, bucket_ms: bucketMs }, marks) =>
    this.addPath(
      "mark",
      marks.map(({ timeMs }) => `M${this.toX((timeMs - startMs) / bucketMs)},${MARGIN.top}v${this.height}`).join(""),
    );

  /**
   * A column's values appear under the pointer, at a touch, and with the arrow keys.
   * @type {(isEmpty: boolean, describeColumn: (column: number) => string) => void}
   */
  showPlot = (isEmpty, describeColumn) => {
    const { container, columnValues } = this;
    const { dataset } = container;
    const readout = container.children[1] ?? createHtml("span", { class: "tooltip", role: "status" });
    updateChildren(container, isEmpty ? createSpan("empty", "No requests recorded in this period") : this.svg, readout);
    /** @param {number} column */
    const selectColumn = (column) => {
      dataset.column = String(column);
      updateChildren(container.children[1], ...(!isEmpty && column in columnValues ? [describeColumn(column)] : []));
    };
    selectColumn(Number(dataset.column ?? -1));
    container.tabIndex = isEmpty ? -1 : 0;
    container.onpointermove = container.onpointerdown = (event) =>
      selectColumn(Math.floor((event.clientX - container.getBoundingClientRect().left - this.left) / this.columnWidth));
    container.onpointerleave = (event) => void (event.pointerType === "mouse" && selectColumn(-1));
    container.onblur = () => selectColumn(-1);
    container.onfocus = () => {
      if (container.matches(":focus-visible")) selectColumn(columnValues.indexOf(Math.max(...columnValues)));
    };
    container.onkeydown = (event) => {
      const [column, lastColumn] = [Number(dataset.column), columnValues.length - 1];
      const nextColumn = { ArrowLeft: column - 1, ArrowRight: column + 1, Home: 0, End: lastColumn }[event.key];
      if (nextColumn === undefined) return;
      event.preventDefault();
      selectColumn(Math.max(0, Math.min(lastColumn, nextColumn)));
    };
  };
}

/** @type {(activity: Activity, column: number, formatTime: TimeFormatter, marks: TimeMark[], values: string) => string} */
const describeBucket = ({ start_ms: startMs, bucket_ms: bucketMs }, column, formatTime, marks, values) =>
  [
    `${formatTime(startMs + column * bucketMs)}: ${values}`,
    ...marks.filter(({ timeMs }) => Math.floor((timeMs - startMs) / bucketMs) === column).map(({ label }) => label),
  ].join("; ");

/** @type {(name: string, durations: Percentiles, isCritical?: boolean) => HTMLElement} */
export const createDurationFigure = (name, { count, p50, p99, max }, isCritical = false) =>
  createFigure(
    `${name}, p99`,
    count ? formatDuration(p99) : "–",
    count ? `p50 ${formatDuration(p50)}, max ${formatDuration(max)}` : "No samples",
    isCritical ? "critical" : "neutral",
  );

/** @param {Statistics} statistics */
export const countAnswers = (statistics) => statistics.placed_count + statistics.refused_count;

/** @type {(container: HTMLElement, activity: Activity, formatTime: TimeFormatter, marks?: TimeMark[]) => void} */
export const drawWaitChart = (container, activity, formatTime, marks = []) => {
  const { buckets } = activity;
  /** @param {Statistics} statistics */
  const describeWaits = (statistics) =>
    countAnswers(statistics)
      ? `p50 ${formatDuration(statistics.p50_ms)}, p99 ${formatDuration(statistics.p99_ms)}`
      : "no requests";
  const plot = new Plot(
    container,
    `Wait over time: ${describeWaits(activity.total)}`,
    buckets.map((bucket) => bucket.p99_ms),
    formatDuration,
  );
  plot.addTimeAxis(activity, formatTime);
  plot.addMarks(activity, marks);
  plot.addLine(
    "p99",
    buckets.map((bucket) => (countAnswers(bucket) ? bucket.p99_ms : null)),
  );
  plot.addLine(
    "p50",
    buckets.map((bucket) => (countAnswers(bucket) ? bucket.p50_ms : null)),
  );
  plot.showPlot(countAnswers(activity.total) + marks.length === 0, (column) =>
    describeBucket(activity, column, formatTime, marks, describeWaits(buckets[column])),
  );
};

/** @type {(container: HTMLElement, activity: Activity, formatTime: TimeFormatter, marks?: TimeMark[], unansweredCounts?: number[]) => void} */
export const drawAnswerChart = (container, activity, formatTime, marks = [], unansweredCounts = []) => {
  const { buckets } = activity;
  /** @param {Statistics} statistics */
  const describeCounts = (statistics) =>
    `${formatCount(statistics.placed_count)} placed, ${formatCount(statistics.refused_count)} refused`;
  /** @param {(bucket: Statistics, column: number) => number} getCount */
  const computeRates = (getCount) =>
    buckets.map((bucket, column) => (getCount(bucket, column) * 1000) / activity.bucket_ms);
  const requestRates = computeRates((bucket, column) => countAnswers(bucket) + (unansweredCounts[column] ?? 0));
  const plot = new Plot(
    container,
    `Answers over time: ${describeCounts(activity.total)}`,
    requestRates,
    (rate) => `${formatDecimal(rate)}/s`,
  );
  const placedRates = computeRates((bucket) => bucket.placed_count);
  plot.addTimeAxis(activity, formatTime);
  plot.addMarks(activity, marks);
  plot.addBars("placed", placedRates);
  plot.addBars(
    "refused",
    computeRates((bucket) => bucket.refused_count),
    placedRates,
  );
  plot.addBars(
    "critical",
    computeRates((_, column) => unansweredCounts[column] ?? 0),
    computeRates(countAnswers),
  );
  plot.showPlot(!requestRates.some(Boolean) && marks.length === 0, (column) => {
    const unanswered = unansweredCounts[column] ? `, ${formatCount(unansweredCounts[column])} unanswered` : "";
    return describeBucket(activity, column, formatTime, marks, describeCounts(buckets[column]) + unanswered);
  });
};

/** @type {(container: HTMLElement, activity: Activity) => void} */
export const drawWaitDistribution = (container, activity) => {
  const bins = activity.wait_bins;
  const plot = new Plot(
    container,
    "Answers by wait",
    bins.map((bin) => bin.count),
    formatCount,
  );
  plot.addBars(
    "placed",
    bins.map((bin) => (bin.limit_ms <= ANSWER_DEADLINE_MS ? bin.count : 0)),
  );
  plot.addBars(
    "critical",
    bins.map((bin) => (bin.limit_ms > ANSWER_DEADLINE_MS ? bin.count : 0)),
  );
  const labelStep = plot.columnWidth < 22 ? 3 : 2;
  for (let column = 0; column < bins.length - 1; column += labelStep) {
    plot.addLabel(column + 1, formatDuration(bins[column].limit_ms));
  }
  plot.showPlot(countAnswers(activity.total) === 0, (column) => {
    const upperLimit = column < bins.length - 1 ? `to ${formatDuration(bins[column].limit_ms)}` : "or more";
    return `${formatDuration(bins[column - 1]?.limit_ms ?? 0)} ${upperLimit}: ${formatCount(bins[column].count)}`;
  });
};

/** @type {(container: HTMLElement, countsByCode: Record<string, number>, emptyMessage: string, describeCode?: (code: string) => string) => void} */
export const drawCountBars = (container, countsByCode, emptyMessage, describeCode = formatCode) => {
  const entries = Object.entries(countsByCode).sort((left, right) => right[1] - left[1]);
  const rows = entries.map(([code, count]) => {
    const bar = createSpan("count-bar");
    bar.style.width = `${(100 * count) / entries[0][1]}%`;
    return createHtml(
      "div",
      { class: "count-row" },
      createSpan("", describeCode(code)),
      createSpan("", formatCount(count)),
      bar,
    );
  });
  updateChildren(container, ...(rows.length ? rows : [createSpan("empty", emptyMessage)]));
};
