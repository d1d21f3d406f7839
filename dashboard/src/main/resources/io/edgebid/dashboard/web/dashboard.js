// The entry point of the dashboard: polls the server, holds the user's selection and updates each panel.

import { describeError, fetchCity, isUrlExpired } from "./api.js";
import { drawAnswerChart, drawCountBars, drawWaitChart } from "./charts.js";
import { describeRefusal } from "./codes.js";
import { disableDemoControls, refreshDemoControls } from "./demo-controls.js";
import { followFragment } from "./dialog.js";
import { createId, getElement, setAttributes, updateChildren } from "./dom.js";
import { getFeedQuery, getFeedSelection, showFeed, showNewestPage } from "./feed.js";
import { formatClockTime, formatPercent, formatZonedTime } from "./format.js";
import { formatTaskUrl } from "./links.js";
import { CityMap } from "./map.js";
import { showOverview } from "./overview.js";
import { computeSiteHealth } from "./site-health.js";
import { showSiteDetail, showSiteList } from "./site-panel.js";
/** @import { SiteHealth } from "./site-health.js" */

const POLL_INTERVAL_MS = 500;

const [period, siteFilter, taskId] = ["period", "site-filter", "task-id"].map(
  (id) => /** @type {HTMLInputElement} */ (getElement(id)),
);
const map = new CityMap(getElement("map"), getElement("map-legend"), selectSite);
/** @type {CityView | null} */
let city = null;
/** @type {string | null} */
let selectedId = null;
let canRetry = true;
/** They select what the server sends, so they serve as its labels. */
const queryControls = ["period", "cause-filter", "refusals-only"].map(
  (id) => /** @type {HTMLInputElement} */ (getElement(id)),
);
const readSelection = () => ({
  siteId: selectedId,
  feed: getFeedSelection(),
  controlStates: queryControls.map(({ value, checked }) => ({ value, checked })),
});
/** The selection for which the city was fetched. */
let shownSelection = readSelection();

/** @param {string | null} siteId */
function selectSite(siteId) {
  if (siteId !== selectedId) showNewestPage();
  selectedId = siteId;
  showCity();
}

/** @param {SiteHealth} site */
const createMapSite = ({ location, status, load, fullestResource, conditions }) => ({
  location,
  load,
  slotCount: status?.capacity.accelerator_slots ?? 0,
  badge: conditions[0],
  description: [
    ...(load === null ? [] : [`${fullestResource} ${formatPercent(load)}`]),
    ...conditions.map(({ label }) => label),
  ].join(" · "),
});

function showCity() {
  if (!city) return;
  const { activity } = city.feed;
  const sites = city.sites.map(computeSiteHealth);
  // The charts read their size, so they come before the changes that invalidate the layout.
  drawWaitChart(getElement("wait-chart"), activity, formatClockTime);
  drawAnswerChart(getElement("answer-chart"), activity, formatClockTime);
  drawCountBars(getElement("refusals"), activity.refusals_by_reason, "No refusals", describeRefusal);
  document.title = `${city.name ?? "City"} · edgebid`;
  updateChildren(getElement("subject"), createId(city.name ?? "City"));
  showOverview(sites, city.feed);
  showSiteList(sites, siteFilter.value, selectedId, selectSite);
  showSiteDetail(sites.find((site) => site.location.id === selectedId));
  showFeed(city.feed, shownSelection.siteId, shownSelection.feed);
  refreshDemoControls(sites, selectedId, selectSite);
  updateChildren(getElement("clock"), formatZonedTime(city.time_ms));
  map.showSites(sites.map(createMapSite), selectedId);
}

/** @type {(isConnected: boolean, notice: string) => void} */
const showConnection = (isConnected, notice) => {
  queryControls.forEach((control, index) => {
    control.disabled = !isConnected;
    if (!isConnected) Object.assign(control, shownSelection.controlStates[index]);
  });
  document.body.classList.toggle("disconnected", !isConnected);
  setAttributes(getElement("connection"), { class: `pill ${isConnected ? "good" : "critical"}` });
  updateChildren(getElement("connection"), isConnected ? "● Live" : "✕ Disconnected");
  setAttributes(getElement("notice"), { class: `banner ${isConnected ? "warning" : "critical"}` }).hidden = !notice;
  updateChildren(getElement("notice"), notice);
  // A dialog covers the page's notice, and its own request has a longer timeout.
  getElement("dialog-notice").hidden = isConnected;
  updateChildren(getElement("dialog-notice"), isConnected ? "" : notice);
};

async function refreshCity() {
  const selection = readSelection();
  try {
    city = await fetchCity({
      period_s: period.value,
      after: city?.feed.sequence ?? null,
      site: selectedId,
      ...getFeedQuery(),
    });
  } catch (error) {
    const age = city ? ` The data below is from ${formatZonedTime(city.time_ms)}.` : "";
    canRetry = !isUrlExpired(error);
    disableDemoControls();
    return showConnection(false, `${describeError(error)}${age} Placement does not depend on the dashboard.`);
  }
  shownSelection = selection;
  showCity();
  showConnection(
    true,
    city.feed.incomplete ? "A site discarded events before they were read, so this period's counts are too low." : "",
  );
  map.moveLayer.animateMoves(
    city.feed.new_moves.filter(({ from, to }) => [null, from, to].includes(selectedId)),
    POLL_INTERVAL_MS,
  );
}

async function pollCity() {
  try {
    if (!document.hidden) await refreshCity();
  } finally {
    if (canRetry) setTimeout(pollCity, POLL_INTERVAL_MS);
  }
}

siteFilter.oninput = window.onresize = showCity;
getElement("site-close").onclick = () => selectSite(null);
getElement("task-search").onsubmit = (event) => {
  event.preventDefault();
  // Otherwise the focus returns here when the dialog closes, and the shortcuts stay off.
  taskId.blur();
  location.hash = formatTaskUrl(taskId.value);
};
document.onkeydown = (event) => {
  if (document.querySelector("dialog[open], input[type=search]:focus")) return;
  if (event.key === "Escape") selectSite(null);
  if (event.key === "/") {
    event.preventDefault();
    taskId.select();
  }
};
followFragment();
pollCity();
