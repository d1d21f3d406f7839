// A live list of buttons that is one tab stop, with arrow keys, and that keeps its order while the user picks a row.

import { createHtml, createSpan, setAttributes, updateChildren } from "./dom.js";
/** @import { Child } from "./dom.js" */

/** @typedef {{key: string, createCells: () => Child[], activate: () => void, isSelected?: boolean}} Row */

/** The order is frozen for this long after the last pointer movement in the list. */
const FREEZE_MS = 4000;
const OVERSCAN_ROW_COUNT = 3;

export class RowList {
  /** @type {Row[]} */
  #rows = [];
  /** @type {HTMLButtonElement[]} */
  #buttons = [];
  #emptyMessage = createSpan("empty");
  #frozenUntilMs = 0;
  #viewport = { top: 0, height: 0 };

  /**
   * @param {HTMLElement} container
   * @param {HTMLElement} pauseNotice shown while the order is frozen
   * @param {number} rowHeight in pixels
   */
  constructor(container, pauseNotice, rowHeight) {
    this.pauseNotice = pauseNotice;
    this.container = container;
    this.rowHeight = rowHeight;
    container.style.setProperty("--row-height", `${rowHeight}px`);
    container.append(this.#emptyMessage);
    container.onpointermove = () => (this.#frozenUntilMs = performance.now() + FREEZE_MS);
    container.onpointerleave = () => (this.#frozenUntilMs = 0);
    container.onkeydown = this.#moveFocus;
    container.onscroll = this.#measureViewport;
    new ResizeObserver(this.#measureViewport).observe(container);
  }

  /** @type {(rows: Row[], emptyMessage: string) => void} */
  showRows = (rows, emptyMessage) => {
    const isFrozen = performance.now() < this.#frozenUntilMs || this.container.querySelector(":focus-visible");
    this.pauseNotice.hidden = !isFrozen || this.#rows.length === 0;
    const rowsByKey = new Map(rows.map((row) => [row.key, row]));
    this.#rows = isFrozen && this.#rows.length ? this.#rows.map((row) => rowsByKey.get(row.key) ?? row) : rows;
    for (const button of this.#buttons.splice(this.#rows.length)) button.remove();
    for (let index = this.#buttons.length; index < this.#rows.length; index++) {
      const button = this.container.appendChild(createHtml("button", { class: "row" }));
      button.onclick = (event) => {
        // After a click, any key would make the focus visible, and so freeze the list.
        if (event.detail > 0) button.blur();
        this.#rows[index].activate();
      };
      this.#buttons.push(button);
    }
    updateChildren(this.#emptyMessage, emptyMessage);
    this.#emptyMessage.hidden = this.#rows.length > 0;
    this.#fillButtons();
  };

  #measureViewport = () => {
    this.#viewport = { top: this.container.scrollTop, height: this.container.clientHeight };
    this.#fillButtons();
  };

  /** Fills only the visible rows, since laying out all of them delays frames (journal/dashboard.md). */
  #fillButtons() {
    const { top, height } = this.#viewport;
    const margin = OVERSCAN_ROW_COUNT * this.rowHeight;
    const tabStopIndex = Math.max(0, this.#findFocusedIndex());
    this.#rows.forEach(({ createCells, isSelected = false }, index) => {
      const offset = index * this.rowHeight - top;
      const isFilled = index === tabStopIndex || (offset > -margin && offset < height + margin);
      setAttributes(this.#buttons[index], { "aria-current": isSelected, tabindex: index === tabStopIndex ? 0 : -1 });
      updateChildren(this.#buttons[index], ...(isFilled ? createCells() : []));
    });
  }

  #findFocusedIndex = () => this.#buttons.findIndex((button) => button === document.activeElement);

  /** @param {KeyboardEvent} event */
  #moveFocus = (event) => {
    const index = this.#findFocusedIndex();
    if (event.key === "Escape") this.#buttons[index]?.blur();
    const nextIndex = { ArrowUp: index - 1, ArrowDown: index + 1, Home: 0, End: this.#rows.length - 1 }[event.key];
    if (nextIndex === undefined) return;
    event.preventDefault();
    this.#buttons[nextIndex]?.focus();
    this.#fillButtons();
  };
}
