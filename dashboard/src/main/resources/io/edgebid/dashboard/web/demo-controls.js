// The demo's buttons. Outside the demo the server lists no action, and they stay hidden.

import { applyAction, describeError, listActions } from "./api.js";
import { createHtml, getElement, updateChildren } from "./dom.js";

/** Outlasts a double click, even if the action ends sooner. */
const MIN_DISABLED_MS = 1000;
const MESSAGE_DURATION_MS = 8000;

const siteSelect = /** @type {HTMLSelectElement} */ (getElement("demo-site"));
/** @type {Map<string, HTMLButtonElement>} */
const buttonsByLabel = new Map();
let hasActions = true;
let isListing = false;
let isApplying = false;
let messageEndMs = 0;

export const disableDemoControls = () => buttonsByLabel.forEach((button) => (button.disabled = true));

/** @param {string} label */
async function runAction(label) {
  isApplying = true;
  disableDemoControls();
  updateChildren(getElement("demo-message"), `${label}…`);
  const result = await applyAction(label, siteSelect.value).catch((error) => `Failed: ${describeError(error)}`);
  updateChildren(getElement("demo-message"), result);
  messageEndMs = performance.now() + MESSAGE_DURATION_MS;
  setTimeout(() => (isApplying = false), MIN_DISABLED_MS);
}

/** @param {string} label */
function addButton(label) {
  const button = createHtml("button", {}, label);
  button.onclick = () => runAction(label);
  getElement("demo-message").before(button);
  buttonsByLabel.set(label, button);
  return button;
}

/** @param {ActionView[]} actions */
function showActions(actions) {
  hasActions = actions.length > 0;
  getElement("demo").hidden = !hasActions;
  if (isApplying || !hasActions) return;
  for (const { label, disabled_reason: reason = "" } of actions) {
    const button = buttonsByLabel.get(label) ?? addButton(label);
    button.disabled = reason !== "";
    button.title = reason;
  }
  if (performance.now() < messageEndMs) return;
  const isUsable = actions.some((action) => !action.disabled_reason);
  updateChildren(
    getElement("demo-message"),
    isUsable ? "Choose a site, then overload it or break it." : `Wait: ${actions[0].disabled_reason}.`,
  );
}

/** @type {(sites: SiteView[], selectedId: string | null, selectSite: (siteId: string) => void) => Promise<void>} */
export const refreshDemoControls = async (sites, selectedId, selectSite) => {
  if (!hasActions) return;
  if (siteSelect.length === 0) {
    siteSelect.append(...sites.map(({ location: { id } }) => createHtml("option", { value: id }, id)));
    siteSelect.onchange = () => selectSite(siteSelect.value);
  }
  if (selectedId !== null && selectedId !== siteSelect.value) siteSelect.value = selectedId;
  if (isListing) return;
  isListing = true;
  await listActions(siteSelect.value).then(showActions, disableDemoControls);
  isListing = false;
};
