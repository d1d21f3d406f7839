// Shows the task or the site that the URL's fragment names, and keeps it current.

import { describeError, isUrlExpired } from "./api.js";
import { createHtml, createId, createSpan, getElement, updateChildren } from "./dom.js";
import { formatZonedTime } from "./format.js";
import { loadSite } from "./site-dialog.js";
import { createTaskLoader } from "./task-dialog.js";

const REFRESH_INTERVAL_MS = 1000;

const dialog = /** @type {HTMLDialogElement} */ (getElement("dialog"));
let viewNumber = 0;

/** @type {(title: string, loadContent: () => Promise<Node[]>) => Promise<void>} */
const followContent = async (title, loadContent) => {
  const ownNumber = ++viewNumber;
  getElement("dialog-title").replaceChildren(createId(title));
  getElement("dialog-time").replaceChildren();
  getElement("dialog-body").replaceChildren(createSpan("empty", "Loading…"));
  dialog.showModal();
  let canRetry = true;
  while (canRetry && ownNumber === viewNumber && dialog.open) {
    if (!document.hidden) {
      const parts = await loadContent().catch((error) => {
        canRetry = !isUrlExpired(error);
        return [createHtml("p", { class: "banner critical" }, `Cannot tell: ${describeError(error)}`)];
      });
      if (ownNumber !== viewNumber) return;
      updateChildren(getElement("dialog-body"), ...parts);
      updateChildren(getElement("dialog-time"), `As of ${formatZonedTime(Date.now())}`);
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
};

function showFragment() {
  const { task, origin, site } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  if (task) followContent(task, createTaskLoader(task, origin ? [origin] : []));
  else if (site) followContent(site, () => loadSite(site));
  else dialog.close();
}

export function followFragment() {
  window.onhashchange = showFragment;
  // Unlike close, this event is synchronous, so it cannot erase the fragment of the next dialog.
  dialog.onbeforetoggle = (event) => {
    if (event.newState === "closed" && location.hash) history.pushState(null, "", location.pathname);
  };
  showFragment();
}
