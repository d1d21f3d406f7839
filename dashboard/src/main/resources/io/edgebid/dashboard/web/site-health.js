// Decides what needs the operator's attention at a site.

import { findFullestResource } from "./capacity.js";
import { formatCount, formatQuantity } from "./format.js";

const MAX_STATUS_AGE_MS = 3000;
const MAX_EVENT_AGE_MS = 10_000;
/** @type {Tone[]} */
const TONES_BY_SEVERITY = ["neutral", "info", "warning", "critical"];

/** @typedef {{tone: Tone, symbol: string, label: string}} Condition */
/**
 * The conditions are ordered from the most severe. The load is null unless the status is current.
 * @typedef {SiteView & {conditions: Condition[], load: number | null, fullestResource?: string}} SiteHealth
 */

/** @typedef {[applies: boolean, tone: Tone, symbol: string, label: string]} Rule */

/** @type {(count: number, noun: string, state: string) => Rule} */
const warnOfCount = (count, noun, state) => [count > 0, "warning", "!", `${formatQuantity(count, noun)} ${state}`];

/** @type {(site: SiteView) => Condition[]} */
const listConditions = ({ status, error, status_age_ms: statusAgeMs, event_age_ms: eventAgeMs }) => {
  if (error) return [{ tone: "critical", symbol: "✕", label: error.token_rejected ? "Token rejected" : "Unreachable" }];
  if (!status) return [{ tone: "neutral", symbol: "?", label: "Connecting" }];
  const downCount = status.machine_count - status.available_machine_count;
  /** @type {Rule[]} */
  const rules = [
    [statusAgeMs > MAX_STATUS_AGE_MS, "warning", "!", "Stale data"],
    warnOfCount(downCount, "machine", "down"),
    warnOfCount(status.quarantined_machine_count, "machine", "quarantined"),
    warnOfCount(status.quarantined_slot_count, "slot", "quarantined"),
    warnOfCount(status.unreachable_task_count, "task", "unreachable"),
    warnOfCount(status.failing_task_count, "task", "failing"),
    warnOfCount(status.delayed_move_count, "move", "delayed"),
    [status.pending_task_count > 0, "warning", "!", `${formatCount(status.pending_task_count)} pending`],
    ...(status.failover_tables ?? []).flatMap(
      /** @returns {Rule[]} */
      ({ origin, home, acting, witness_count: witnessCount }) => [
        [acting && !home, "warning", "!", `Acts for ${origin}`],
        [home && !acting, "warning", "!", `Does not act for ${origin}`],
        [acting && witnessCount < 3, "warning", "!", `Witness of ${origin} lost`],
      ],
    ),
    [status.failure_tolerance < 1, "warning", "!", "Tolerates no crash"],
    [eventAgeMs > MAX_EVENT_AGE_MS, "warning", "!", "No event stream"],
    [status.draining, "info", "↓", "Draining"],
    [
      status.draining_machines.length > 0,
      "info",
      "↓",
      `${formatQuantity(status.draining_machines.length, "machine")} draining`,
    ],
    [status.shedding, "info", "↑", "Shedding"],
  ];
  return rules.filter(([applies]) => applies).map(([, tone, symbol, label]) => ({ tone, symbol, label }));
};

/** @type {(site: SiteView) => SiteHealth} */
export const computeSiteHealth = (site) => {
  const { status, error, offline, status_age_ms: ageMs } = site;
  const fullest = status && !error && ageMs <= MAX_STATUS_AGE_MS ? findFullestResource({ ...status, offline }) : null;
  return { ...site, conditions: listConditions(site), load: fullest?.load ?? null, fullestResource: fullest?.label };
};

/** @type {(left: SiteHealth, right: SiteHealth) => number} */
export const compareUrgency = (left, right) =>
  TONES_BY_SEVERITY.indexOf(right.conditions[0]?.tone) - TONES_BY_SEVERITY.indexOf(left.conditions[0]?.tone) ||
  (right.load ?? 0) - (left.load ?? 0);
