// Says in words what the API's codes mean. A code of a later release is shown as it is.

import { formatCode, formatCount } from "./format.js";

/** @type {Record<string, string>} */
export const CAUSE_LABELS = {
  submission: "new task",
  offload: "offload request",
  recall: "recall request",
  update: "changed task",
  watermark: "site above its watermark",
  make_room: "making room for a task",
  return: "return to its origin",
  drain: "drain or shutdown",
  latency: "over its latency limit",
  recovery: "recovery after a fault",
  failure: "kept failing at its host",
};

/** @type {Record<string, string>} */
const REFUSAL_LABELS = {
  no_site_within_limit: "no site near enough",
  deadline_exceeded: "negotiation timed out",
  task_busy: "task pending or moving",
  task_ended: "task has ended",
  overloaded: "origin overloaded",
  shed_shortfall: "too few movable tasks",
};

/** @type {Record<string, string>} */
const DECLINE_LABELS = {
  accelerator_slots: "too few accelerator slots",
  memory: "too little memory",
  uplink: "too little uplink",
  held: "capacity held for other bids",
  shedding: "shedding tasks itself",
  latency: "beyond the latency limit",
  district: "district not allowed",
  watermark: "would exceed its watermark",
  reserved: "reserved for higher priorities",
  hosting_limit: "at its limit for guests",
  model: "lacks the model",
  task_limit: "at its limit of tasks",
  device_type: "no device of that type",
  device_memory: "too little device memory",
  failed: "the task failed there",
  quarantined: "only quarantined capacity",
  claimed: "kept for a pending task",
  load: "measured load too high",
};

/** @type {Record<string, string>} */
const SCOPE_LABELS = { best_machine: "free on the best machine", policy: "allowed by policy" };

/** @type {(labels: Record<string, string>) => (code: string) => string} */
const createDescriber = (labels) => (code) => labels[code] ?? formatCode(code);

export const describeCause = createDescriber(CAUSE_LABELS);
export const describeRefusal = createDescriber(REFUSAL_LABELS);
export const describeDecline = createDescriber(DECLINE_LABELS);

/** @param {Shortage} shortage */
export const describeShortage = ({ required, available, unit, scope }) =>
  `needs ${formatCount(required)} ${required === 1 && unit === "slots" ? "slot" : unit}, ${formatCount(available)} ${SCOPE_LABELS[scope] ?? "free"}`;
