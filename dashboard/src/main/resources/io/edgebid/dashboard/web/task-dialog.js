// The content of a task's dialog: its state and history.

import { searchTask } from "./api.js";
import { describeCause, describeRefusal } from "./codes.js";
import { createDefinitionList, createHtml, createId, createSpan, createTable } from "./dom.js";
import { formatCode, formatCount, formatDuration, formatLatency, formatQuantity, formatZonedTime } from "./format.js";
import { createTaskLink } from "./links.js";
import { createNegotiation } from "./negotiation.js";

/** @type {Record<string, Tone>} */
const EVENT_TONES = {
  placed: "info",
  started: "good",
  ready: "good",
  refused: "warning",
  pending: "critical",
  not_ready: "warning",
  failed: "critical",
  cancelling: "warning",
  host_unreachable: "critical",
  host_reachable: "good",
  checkpoint_dropped: "warning",
  preparation_aborted: "warning",
};
/** @type {Record<string, string>} */
const PHASE_DESCRIPTIONS = {
  preparing: "preparing: it keeps running while its destination loads the model",
  cutover: "cutover: it is stopping at its source",
};
/** Asking every site each second would load a large city. */
const CITY_SEARCH_DELAY_MS = 4000;
const FORCED_DESCRIPTION = "forced by the deadline before its destination was prepared";

/** @param {TaskStatus} status */
const hasEnded = (status) => ["completed", "cancelled"].includes(status.state);

/** @param {TaskStatus} status */
function listHealthFacts(status) {
  const { host_unreachable_since: unreachableSince, delay, move, not_ready_reason: notReadyReason } = status;
  const usualReason =
    status.state === "running" ? "it is loading its model and state, which needs no action" : `it is ${status.state}`;
  const readiness = status.ready ? "yes" : `no: ${notReadyReason ?? usualReason}`;
  /** @type {[string, string | null][]} */
  const facts = [
    ["Ready", hasEnded(status) ? null : readiness],
    ["Host", unreachableSince && `unreachable since ${formatZonedTime(Date.parse(unreachableSince))}`],
    ["Delay", delay && `${status.delayed_move} not yet started (${delay})`],
    ["Move", move && `to ${move.site}, machine ${move.machine} (${describeCause(move.cause)})`],
    ["Phase", move && `${PHASE_DESCRIPTIONS[move.phase] ?? move.phase}${move.forced ? `, ${FORCED_DESCRIPTION}` : ""}`],
    [
      "Failures",
      status.failure_count ? `${formatCount(status.failure_count)} in a row, last: ${status.last_failure}` : null,
    ],
    ["Checkpoint", status.checkpoint_error && `not stored: ${status.checkpoint_error}`],
  ];
  return /** @type {[string, string][]} */ (facts.filter(([, text]) => text));
}

/** @param {TaskView} task */
function createFacts({ origin, status, history }) {
  const { type, reason = "", move } = history.events.at(-1) ?? {};
  const wasRefused = type === "refused" && move?.cause === "submission";
  if (!status)
    return createDefinitionList([
      ["Origin", createId(origin)],
      ["State", wasRefused ? `refused: ${describeRefusal(reason)}` : "ended; only its history is retained"],
    ]);
  return createDefinitionList([
    ["Origin", createId(origin)],
    [
      "State",
      createSpan(
        "",
        status.state,
        ...(status.site === null ? [] : [" at ", createId(status.site), `, machine ${status.machine}`]),
      ),
    ],
    ...listHealthFacts(status),
    [
      "Model",
      createSpan("", createId(status.model), ` (${status.kind ?? "unrecognized kind"}, priority ${status.priority})`),
    ],
    [
      "Resources",
      `${formatQuantity(status.accelerator_slots, "slot")}, ${formatCount(status.memory_mib)} MiB, ${formatCount(status.uplink_mbps)} Mbit/s`,
    ],
  ]);
}

/** @param {TaskEvent} event */
function createEventItem({
  type,
  time,
  site,
  machine,
  fencing_token: fencingToken,
  wait_ms: waitMs,
  endpoint,
  reason,
  move,
  detail,
  failure_count: failureCount,
  delay,
  forced,
}) {
  const details = [
    move && `${describeCause(move.cause)} · limit ${formatLatency(move.latency_limit_ms)}`,
    move && (move.round_count ? formatQuantity(move.round_count, "round") : "no negotiation"),
    machine !== undefined && `machine ${machine}`,
    waitMs !== undefined && `waited ${formatDuration(waitMs)}`,
    fencingToken !== undefined && `fencing token ${fencingToken}`,
    delay && PHASE_DESCRIPTIONS[delay],
    forced && FORCED_DESCRIPTION,
    endpoint,
    detail,
    failureCount !== undefined && `${formatQuantity(failureCount, "failure")} in a row`,
  ];
  const title = createHtml("h3", {}, formatCode(type), reason ? `: ${describeRefusal(reason)}` : "");
  if (site !== undefined) title.append(["cutover", "handed_over"].includes(type) ? " to " : " at ", createId(site));
  if (move?.from_site !== undefined) title.append(", from ", createId(move.from_site));
  return createHtml(
    "li",
    { class: `stack ${EVENT_TONES[type] ?? "neutral"}` },
    createHtml(
      "div",
      { class: "heading title" },
      title,
      createHtml("time", { class: "muted", title: time }, formatZonedTime(Date.parse(time))),
    ),
    createHtml("p", { class: "muted" }, details.filter(Boolean).join(" · ")),
    ...(move ? createNegotiation(move) : []),
  );
}

/** @param {TaskSearch} search */
function createSearchResult({ tasks, failed_sites: failedSites, partial_matches: partialMatches }) {
  const parts = tasks.flatMap((task) => [
    createFacts(task),
    createHtml(
      "ol",
      { class: "history", "aria-label": "History, newest first" },
      ...task.history.events.toReversed().map(createEventItem),
    ),
    createSpan("muted", task.history.truncated ? "The origin has discarded older events." : ""),
  ]);
  if (failedSites.length > 0) {
    const names = failedSites.slice(0, 5).flatMap((site) => [" ", createId(site)]);
    parts.unshift(
      createHtml(
        "p",
        { class: "banner warning" },
        `${formatQuantity(failedSites.length, "site")} did not answer, or rejected the token:`,
        ...names,
      ),
    );
  }
  if (tasks.length > 0) return parts;
  parts.push(
    createHtml(
      "p",
      {},
      failedSites.length
        ? "Cannot tell whether this task exists: its origin may be a site that did not answer."
        : "Found no task with exactly this id.",
    ),
  );
  if (partialMatches.length > 0) {
    const rows = partialMatches.map(({ id, origin }) => [createTaskLink(id, origin), createId(origin)]);
    parts.push(createTable(["Recent tasks that match", "Origin"], rows));
  }
  return parts;
}

/**
 * Returns a function that loads the content. While the task exists, it asks only the sites that may have it.
 * @param {string} taskId
 * @param {string[]} origins empty to ask every site
 */
export function createTaskLoader(taskId, origins) {
  /** @type {TaskSearch | null} */
  let search = null;
  return async () => {
    let askedSites = origins;
    if (search && origins.length === 0) {
      if (search.tasks.some(({ status }) => status && !hasEnded(status))) {
        askedSites = [...search.tasks.map((task) => task.origin), ...search.failed_sites];
      } else {
        await new Promise((resolve) => setTimeout(resolve, CITY_SEARCH_DELAY_MS));
      }
    }
    search = await searchTask(taskId, askedSites);
    return createSearchResult(search);
  };
}
