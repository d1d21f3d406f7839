// The moves and refusals, with their filters and pages.

import { CAUSE_LABELS, describeCause, describeRefusal } from "./codes.js";
import { createHtml, createId, createSpan, getElement, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatZonedTime } from "./format.js";
import { formatTaskUrl } from "./links.js";
import { RowList } from "./row-list.js";

const list = new RowList(getElement("feed"), getElement("feed-paused"), 46);
const [causeFilter, refusalsOnly, newer, older] = ["cause-filter", "refusals-only", "feed-newer", "feed-older"].map(
  (id) => /** @type {HTMLInputElement} */ (getElement(id)),
);
/**
 * The last entry of each newer page, so that new entries do not shift the current one.
 * @type {Position[]}
 */
let pageEnds = [];

export const showNewestPage = () => (pageEnds = []);

/** Returns what the labels of a fetched feed must say, whatever the user selects meanwhile. */
export const getFeedSelection = () => ({ pageEnds, isFiltered: refusalsOnly.checked || causeFilter.value !== "" });

export const getFeedQuery = () => ({
  cause: causeFilter.value.split(",").filter(Boolean),
  refusals_only: refusalsOnly.checked,
  before_ms: pageEnds.at(-1)?.time_ms ?? null,
  before_sequence: pageEnds.at(-1)?.sequence ?? null,
});

/** @param {Entry} entry */
function createProgress({ origin, to, phase, service_gap_ms: gapMs }) {
  if (to === undefined) return createSpan("route muted", "origin", createId(origin));
  if (phase) return createSpan(`pill ${phase === "aborted" ? "warning" : "info"}`, phase);
  return createSpan("muted", gapMs === undefined ? "" : `gap ${formatDuration(gapMs)}`);
}

/** @param {Entry} entry */
function createEntryCells(entry) {
  const { position, task, cause, from, to, reason = "" } = entry;
  return [
    createSpan(
      "row-line",
      createId(task),
      to === undefined
        ? createSpan("pill warning", `✕ ${describeRefusal(reason)}`)
        : createSpan("route", from === undefined ? "unknown" : createId(from), createSpan("muted", "→"), createId(to)),
    ),
    createSpan(
      "row-line",
      createSpan("muted", `${formatZonedTime(position.time_ms)} · ${describeCause(cause)}`),
      createProgress(entry),
    ),
  ];
}

/** @type {(feed: Feed, siteId: string | null, selection: ReturnType<typeof getFeedSelection>) => void} */
export const showFeed = ({ entries, older_count: olderCount }, siteId, selection) => {
  const newerPageEnds = selection.pageEnds;
  const rows = entries.map((entry) => ({
    key: String(entry.position.sequence),
    activate: () => (location.hash = formatTaskUrl(entry.task, entry.origin)),
    createCells: () => createEntryCells(entry),
  }));
  updateChildren(
    getElement("feed-title"),
    "Moves and refusals",
    ...(siteId === null ? [] : [" of ", createId(siteId)]),
  );
  const isFiltered = selection.isFiltered || siteId !== null || newerPageEnds.length > 0;
  list.showRows(rows, isFiltered ? "Nothing matches the filters" : "No task has moved or been refused yet");
  getElement("feed-pages").hidden = newerPageEnds.length + olderCount === 0;
  updateChildren(getElement("feed-page"), `Page ${newerPageEnds.length + 1}, ${formatCount(olderCount)} older`);
  newer.disabled = newerPageEnds.length === 0;
  older.disabled = olderCount === 0;
  older.onclick = () => (pageEnds = [...newerPageEnds, entries[entries.length - 1].position]);
};

causeFilter.append(...Object.entries(CAUSE_LABELS).map(([value, label]) => createHtml("option", { value }, label)));
causeFilter.onchange = refusalsOnly.onchange = showNewestPage;
newer.onclick = () => (pageEnds = pageEnds.slice(0, -1));
