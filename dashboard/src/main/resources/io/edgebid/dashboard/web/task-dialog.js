// The dialog with one task's state and history.

import { describeError, searchTask } from "./api.js";
import { createDefinitionList, createHtml, createId, createSpan, getElement } from "./dom.js";
import { formatClockTime, formatCode, formatCount, formatDuration, formatQuantity } from "./format.js";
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
const dialog = /** @type {HTMLDialogElement} */ (getElement("task"));
let latestRequestNumber = 0;

/** @param {TaskStatus} status */
function listHealthFacts(status) {
  const { host_unreachable_since: unreachableSince, delay, move, not_ready_reason: notReadyReason } = status;
  const hasEnded = ["completed", "cancelled"].includes(status.state);
  const readiness = status.ready ? "yes" : notReadyReason ? `no: ${notReadyReason}` : "no";
  /** @type {[string, string | null][]} */
  const facts = [
    ["Ready", hasEnded ? null : readiness],
    ["Host", unreachableSince && `unreachable since ${formatClockTime(Date.parse(unreachableSince))}`],
    ["Delay", delay && `${status.delayed_move} not yet started (${delay})`],
    ["Move", move && `${move.cause} to ${move.site}: ${move.forced ? "forced " : ""}${move.phase}`],
    [
      "Failures",
      status.failure_count ? `${formatCount(status.failure_count)} in a row, last: ${status.last_failure}` : null,
    ],
    ["Checkpoint", status.checkpoint_error && `not stored: ${status.checkpoint_error}`],
  ];
  return /** @type {[string, string][]} */ (facts.filter(([, text]) => text));
}

/** @param {TaskView} task */
function createFacts({ origin, status }) {
  if (!status)
    return createDefinitionList([
      ["Origin", createId(origin)],
      ["State", "only its history is retained"],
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
}) {
  const details = [
    move && `${formatCode(move.cause)} · limit ${formatDuration(move.latency_limit_ms)}`,
    move && (move.round_count ? formatQuantity(move.round_count, "round") : "no negotiation"),
    machine !== undefined && `machine ${machine}`,
    waitMs !== undefined && `waited ${formatDuration(waitMs)}`,
    fencingToken !== undefined && `fencing token ${fencingToken}`,
    endpoint,
    detail,
    failureCount !== undefined && `${formatQuantity(failureCount, "failure")} in a row`,
  ];
  const title = createHtml("h3", {}, formatCode(reason ? `${type}: ${reason}` : type));
  if (site !== undefined) title.append(" at ", createId(site));
  if (move?.from_site !== undefined) title.append(", from ", createId(move.from_site));
  return createHtml(
    "li",
    { class: `stack ${EVENT_TONES[type] ?? "neutral"}` },
    createHtml(
      "div",
      { class: "heading title" },
      title,
      createHtml("time", { class: "muted", title: time }, formatClockTime(Date.parse(time))),
    ),
    createHtml("p", { class: "muted" }, details.filter(Boolean).join(" · ")),
    ...(move ? createNegotiation(move) : []),
  );
}

/** @param {TaskSearch} search */
function createSearchResult({ tasks, failed_sites: failedSites }) {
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
        `${formatQuantity(failedSites.length, "site")} did not answer:`,
        ...names,
      ),
    );
  }
  if (tasks.length === 0) {
    parts.push(createSpan("empty", "Found no task with exactly this id"));
  }
  return parts;
}

/**
 * @param {string} taskId
 * @param {string | null} origin null to ask every site
 */
export async function openTask(taskId, origin) {
  const requestNumber = ++latestRequestNumber;
  getElement("task-title").replaceChildren(createId(taskId));
  getElement("task-body").replaceChildren(createSpan("empty", "Loading…"));
  getElement("task-refresh").onclick = () => openTask(taskId, origin);
  dialog.showModal();
  const parts = await searchTask(taskId, origin).then(createSearchResult, (error) => [
    createHtml("p", { class: "banner critical" }, `Cannot load the task: ${describeError(error)}`),
  ]);
  if (requestNumber === latestRequestNumber) getElement("task-body").replaceChildren(...parts);
}
