// The content of a site's dialog: what is behind each of its counts, and its warm models, machines and guests.

import { fetchSiteDetail } from "./api.js";
import { createHtml, createId, createSpan, createTable } from "./dom.js";
import { formatCount, formatZonedTime } from "./format.js";
import { createTaskLink } from "./links.js";
/** @import { Child } from "./dom.js" */

/** @type {(title: string, advice: string, headings: string[], rows: Child[][], totalCount?: number) => Node[]} */
const createSection = (title, advice, headings, rows, totalCount = rows.length) =>
  rows.length === 0
    ? []
    : [
        createHtml(
          "section",
          {},
          createHtml("h3", {}, `${title} (${formatCount(totalCount)})`),
          createHtml("p", { class: "muted" }, advice),
          createTable(headings, rows),
          createSpan("muted", totalCount > rows.length ? `The first ${rows.length}. 'edgebid status' lists all.` : ""),
        ),
      ];

/** @param {Machine[]} machines */
const createMachineProblems = (machines) => [
  ...createSection(
    "Machines down",
    "Their tasks restart elsewhere. Check each node's service and network.",
    ["Machine", "Node"],
    machines.filter((machine) => !machine.available).map(({ index, node }) => [String(index), String(node)]),
  ),
  ...createSection(
    "Quarantine",
    "Tasks failed here and work elsewhere, so these are chosen last. It ends within 4 minutes, or with 'edgebid undrain --machine N'. If it recurs, drain and repair the machine.",
    ["Machine", "Slots", "Reason"],
    machines
      .filter((machine) => machine.quarantined || machine.quarantined_slots)
      .map((machine) => [
        String(machine.index),
        machine.quarantined ? "all" : String(machine.quarantined_slots),
        machine.quarantine_reason ?? "–",
      ]),
  ),
];

/** @type {(siteId: string, detail: SiteDetail) => Node[]} */
const createTaskProblems = (siteId, detail) => {
  /** @type {[Excerpt<TaskStatus>, title: string, advice: string, describeTask: (task: TaskStatus) => string | null][]} */
  const groups = [
    [
      detail.failing_tasks,
      "Failing tasks",
      "They restart with a growing delay. Fix their input or their model's command, or cancel them.",
      (task) => `${formatCount(task.failure_count)} in a row, last: ${task.last_failure}`,
    ],
    [
      detail.unreachable_tasks,
      "Unreachable tasks",
      "They may still be working. Check their host and the link to it.",
      ({ host_unreachable_since: since }) => since && `no contact since ${formatZonedTime(Date.parse(since))}`,
    ],
    [
      detail.delayed_tasks,
      "Delayed moves",
      "They finish when the fault ends. Check the sites in each task's history.",
      (task) => `${task.delayed_move} not yet started`,
    ],
    [
      detail.pending_tasks,
      "Pending tasks",
      "They wait for a site or a restart. If that lasts, free capacity within their latency limits.",
      (task) => task.not_ready_reason,
    ],
  ];
  return groups.flatMap(([{ items, total_count: totalCount }, title, advice, describeTask]) =>
    createSection(
      title,
      advice,
      ["Task", "Location", "Reason"],
      items.map((task) => [
        createTaskLink(task.id, siteId),
        task.site === null ? "none" : createSpan("", createId(task.site), `, machine ${task.machine}`),
        describeTask(task) ?? "–",
      ]),
      totalCount,
    ),
  );
};

/** @param {Machine} machine */
const findRestriction = ({ available, quarantined, draining }) =>
  Object.entries({ down: !available, quarantined, draining }).find(([, applies]) => applies)?.[0];

/** @type {(machine: Machine, model: string) => number} */
const countWarmSlots = (machine, model) => {
  const copies = (machine.models ?? []).filter((copy) => copy.model === model && copy.loaded);
  if (findRestriction(machine)) return 0;
  if (copies.some((copy) => !copy.devices)) return Math.max(0, machine.free_accelerator_slots);
  return (machine.devices ?? [])
    .filter(({ id }) => copies.some((copy) => copy.devices?.includes(id)))
    .reduce((sum, device) => sum + Math.max(0, device.free_slots), 0);
};

/** @param {Machine[]} machines */
function createWarmModels(machines) {
  const copiesByModel = Map.groupBy(
    machines.flatMap((machine) => machine.models ?? []),
    (copy) => copy.model,
  );
  return createSection(
    "Warm models",
    "A task starts on a warm slot without loading its model. One free slot can be warm for several models.",
    ["Model", "Copies loaded", "Loading", "Free warm slots"],
    [...copiesByModel].map(([model, copies]) => [
      createId(model),
      formatCount(copies.filter((copy) => copy.loaded).length),
      formatCount(copies.filter((copy) => !copy.loaded).length),
      formatCount(machines.reduce((sum, machine) => sum + countWarmSlots(machine, model), 0)),
    ]),
  );
}

/** @param {string} siteId */
export async function loadSite(siteId) {
  const detail = await fetchSiteDetail(siteId);
  const { machines, guests } = detail;
  return [
    ...createMachineProblems(machines),
    ...createTaskProblems(siteId, detail),
    ...createWarmModels(machines),
    ...createSection(
      "Machines",
      "",
      ["Machine", "State", "Free slots", "Free memory, MiB"],
      machines.map((machine) => [
        String(machine.index),
        findRestriction(machine) ?? "available",
        `${formatCount(machine.free_accelerator_slots)} of ${formatCount(machine.accelerator_slots)}`,
        `${formatCount(machine.free_memory_mib)} of ${formatCount(machine.memory_mib)}`,
      ]),
    ),
    ...createSection(
      "Guests",
      "Tasks of other sites that have capacity here.",
      ["Task", "Origin", "Model", "Machine", "Running"],
      guests.items.map(({ task, origin, model, machine, running }) => [
        createTaskLink(task, origin),
        createId(origin),
        createId(model),
        String(machine),
        running ? "yes" : "no",
      ]),
      guests.total_count,
    ),
  ];
}
