// Builds elements. A string child always becomes a text node, so no id is ever parsed as markup.

/** @typedef {Record<string, string | number | boolean>} Attributes */
/** @typedef {Node | string} Child */

/** @type {<E extends Element>(element: E, attributes: Attributes) => E} */
export const setAttributes = (element, attributes) => {
  for (const [name, value] of Object.entries(attributes)) {
    // Rewriting an equal value would still invalidate the element's style.
    if (element.getAttribute(name) !== String(value)) element.setAttribute(name, String(value));
  }
  return element;
};

/** @type {<K extends keyof HTMLElementTagNameMap>(tag: K, attributes?: Attributes, ...children: Child[]) => HTMLElementTagNameMap[K]} */
export const createHtml = (tag, attributes = {}, ...children) => {
  const element = setAttributes(document.createElement(tag), attributes);
  element.append(...children);
  return element;
};

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => SVGElement} */
export const createSvg = (tag, attributes = {}, ...children) => {
  const element = setAttributes(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes);
  element.append(...children);
  return element;
};

/** @type {(className: string, ...children: Child[]) => HTMLElement} */
export const createSpan = (className, ...children) => createHtml("span", { class: className }, ...children);

/**
 * Shows a user's id, isolated so that its direction characters cannot reorder the surrounding text.
 * @param {string} id
 */
export const createId = (id) => createHtml("bdi", { class: "id", title: id }, id);

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`no element has the id ${id}`);
  return element;
}

/**
 * Changes only the descendants that differ, which keeps the focus, text selections and scroll positions.
 * @type {(parent: Node, ...children: Child[]) => void}
 */
export const updateChildren = (parent, ...children) => {
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
  children.forEach((child, index) => {
    const [current, updated] = [parent.childNodes[index], typeof child === "string" ? new Text(child) : child];
    if (!current) parent.appendChild(updated);
    else if (current.isEqualNode(updated)) return;
    else if (current.cloneNode().isEqualNode(updated.cloneNode())) updateChildren(current, ...updated.childNodes);
    else current.replaceWith(updated);
  });
};

/** @param {[string, Child][]} rows */
export const createDefinitionList = (rows) =>
  createHtml("dl", {}, ...rows.flatMap(([term, value]) => [createHtml("dt", {}, term), createHtml("dd", {}, value)]));

/**
 * Scrolls sideways where it does not fit.
 * @type {(headings: string[], rows: Child[][]) => HTMLElement}
 */
export const createTable = (headings, rows) =>
  createHtml(
    "div",
    { class: "table" },
    createHtml(
      "table",
      {},
      createHtml("tr", {}, ...headings.map((heading) => createHtml("th", { scope: "col" }, heading))),
      ...rows.map((cells) => createHtml("tr", {}, ...cells.map((cell) => createHtml("td", {}, cell)))),
    ),
  );

/** @type {(label: string, value: string, detail: string, tone?: Tone) => HTMLElement} */
export const createFigure = (label, value, detail, tone = "neutral") =>
  createHtml(
    "div",
    { class: "card figure" },
    createHtml("h2", {}, label),
    createSpan(`value ${tone}`, value),
    createSpan("muted", detail),
  );
