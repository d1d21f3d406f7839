// The URLs of the dialogs. They are fragments, so that opening one does not reload the page.

import { createHtml, createId } from "./dom.js";

/** @type {(task: string, origin?: string) => string} */
export const formatTaskUrl = (task, origin) =>
  `#${new URLSearchParams(origin === undefined ? { task } : { task, origin })}`;

/** @param {string} site */
export const formatSiteUrl = (site) => `#${new URLSearchParams({ site })}`;

/** @type {(task: string, origin: string) => HTMLElement} */
export const createTaskLink = (task, origin) => createHtml("a", { href: formatTaskUrl(task, origin) }, createId(task));
