// The list of sites, most urgent first, and the details of the selected one.

import { createCapacityRows, createMeter } from "./capacity.js";
import { createDefinitionList, createHtml, createId, createSpan, getElement, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatPercent } from "./format.js";
import { formatSiteUrl } from "./links.js";
import { getLoadClass } from "./map.js";
import { RowList } from "./row-list.js";
import { compareUrgency } from "./site-health.js";
/** @import { SiteHealth, Condition } from "./site-health.js" */

const list = new RowList(getElement("sites"), getElement("sites-paused"), 44);

/** @param {Condition} condition */
const createPill = ({ tone, symbol, label }) => createSpan(`pill ${tone}`, `${symbol} ${label}`);

/** @type {(sites: SiteHealth[], filter: string, selectedId: string | null, selectSite: (siteId: string | null) => void) => void} */
export const showSiteList = (sites, filter, selectedId, selectSite) => {
  const rows = sites
    .filter(({ location }) =>
      `${location.id} ${location.district ?? ""}`.toLowerCase().includes(filter.trim().toLowerCase()),
    )
    .sort(compareUrgency)
    .map(({ location: { id }, conditions, load, fullestResource = "" }) => ({
      key: id,
      isSelected: id === selectedId,
      activate: () => selectSite(id === selectedId ? null : id),
      createCells: () => [
        createId(id),
        createMeter([[getLoadClass(load), load ?? 0]]),
        createSpan(
          "",
          ...conditions.slice(0, 1).map(createPill),
          conditions.length > 1 ? ` +${conditions.length - 1}` : "",
        ),
        createSpan("number muted", load === null ? "unknown" : `${fullestResource} ${formatPercent(load)}`),
      ],
    }));
  list.showRows(rows, "No site matches the filter");
};

/** @param {SiteHealth | undefined} site */
export function showSiteDetail(site) {
  getElement("site-detail").hidden = !site;
  if (!site) return;
  const { location, status, error, conditions } = site;
  const pills = conditions.length
    ? conditions.map(createPill)
    : [createPill({ tone: "good", symbol: "✓", label: "Healthy" })];
  /** @type {Node[]} */
  const parts = [createHtml("a", { class: "pills", href: formatSiteUrl(location.id) }, ...pills)];
  if (error) parts.push(createHtml("p", { class: "muted" }, error.detail));
  if (status && site.load === null) {
    parts.push(
      createHtml(
        "p",
        {},
        `Last answered ${formatDuration(site.status_age_ms)} ago. Its capacity and leader are unknown.`,
      ),
    );
  } else if (status) {
    parts.push(
      createCapacityRows([{ ...status, offline: site.offline }]),
      createDefinitionList([
        [
          "Machines",
          `${formatCount(status.available_machine_count)} of ${formatCount(status.machine_count)} available`,
        ],
        ["Crashes tolerated", formatCount(status.failure_tolerance)],
        ["Rack failures tolerated", status.rack_tolerance === undefined ? "–" : formatCount(status.rack_tolerance)],
        ["Voters", status.voters.map((voter) => (voter === status.leader ? `${voter} (leader)` : voter)).join(", ")],
        ["District", createId(location.district || "–")],
      ]),
      createHtml("a", { href: formatSiteUrl(location.id) }, "Machines, warm models and guests"),
    );
  }
  updateChildren(getElement("site-title"), createId(location.id));
  updateChildren(getElement("site-body"), ...parts);
}
