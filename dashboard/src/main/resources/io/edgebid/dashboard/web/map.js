// The map: one circle per site, with its area for capacity and its color for load.

import { createHtml, createId, createSpan, createSvg, setAttributes, updateChildren } from "./dom.js";
import { formatDecimal, formatPercent } from "./format.js";
import { MAX_SITES_ON_CIRCLE, computeLayout, selectLabels } from "./map-layout.js";
import { MoveLayer } from "./map-moves.js";

/** The lower limit of each color of the load scale. */
const LOAD_LIMITS = [0, 0.5, 0.7, 0.85, 0.95];
const MIN_PERCENT_RADIUS = 15;
const MAX_LABEL_LENGTH = 18;

/**
 * @typedef {object} MapSite
 * @property {SiteLocation} location
 * @property {number} slotCount
 * @property {number | null} load null if unknown
 * @property {string} description
 * @property {{tone: Tone, symbol: string}} [badge]
 */

/** @param {number | null} load */
export const getLoadClass = (load) =>
  `load-${load === null ? "unknown" : LOAD_LIMITS.findLastIndex((limit) => load >= limit)}`;

/** @type {(name: string, x: number, y: number) => SVGElement} */
const createLabel = (name, x, y) =>
  createSvg(
    "text",
    { class: "name", x, y },
    name.length > MAX_LABEL_LENGTH ? `${name.slice(0, MAX_LABEL_LENGTH - 1)}…` : name,
  );

export class CityMap {
  /** @type {MapSite[]} */
  #sites = [];
  /** @type {Flow[]} */
  #flows = [];
  /** @type {Map<string, Point>} */
  #points = new Map();
  /** @type {string | null} */
  #selectedId = null;
  #maxRadius = 0;
  #hoveredIndex = -1;
  #svg = createSvg("svg", { role: "img", "aria-label": "Map of the sites, colored by load" });
  #tooltip = createHtml("div", { class: "tooltip", hidden: "" });
  #scale = createSpan("map-scale muted");

  /**
   * @param {HTMLElement} container
   * @param {HTMLElement} legend
   * @param {(siteId: string | null) => void} selectSite
   */
  constructor(container, legend, selectSite) {
    const canvas = createHtml("canvas", { "aria-hidden": true });
    this.container = container;
    this.selectSite = selectSite;
    this.moveLayer = new MoveLayer(canvas, (siteId) => this.#points.get(siteId));
    container.append(canvas, this.#svg, this.#scale, this.#tooltip);
    legend.append(
      ...LOAD_LIMITS.map((limit) =>
        createSpan(
          `key ${getLoadClass(limit)}`,
          limit ? `≥ ${formatPercent(limit)}` : `< ${formatPercent(LOAD_LIMITS[1])}`,
        ),
      ),
    );
    this.#svg.onclick = (event) => {
      if (event.target !== this.#svg) return;
      this.#showTooltip(-1);
      selectSite(null);
    };
    new ResizeObserver(this.#layOutSites).observe(container);
    matchMedia("(prefers-color-scheme: dark)").addEventListener("change", this.#layOutSites);
  }

  /** @type {(sites: MapSite[], selectedId: string | null) => void} */
  showSites = (sites, selectedId) => {
    const [previous, current] = [this.#sites, sites].map((list) => JSON.stringify(list.map((site) => site.location)));
    this.#sites = sites;
    this.#selectedId = selectedId;
    if (previous === current) this.#updateMarkers();
    else this.#layOutSites();
  };

  /** @param {Flow[]} flows */
  showFlows(flows) {
    this.#flows = flows;
    this.moveLayer.resetCanvas();
    this.moveLayer.drawFlows(flows);
  }

  #layOutSites = () => {
    const { clientWidth: width, clientHeight: height } = this.container;
    if (!this.#sites.length || !width || !height) return;
    const locations = this.#sites.map((site) => site.location);
    const { points, maxRadius, pixelsPerKilometer } = computeLayout(locations, width, height);
    this.#maxRadius = maxRadius;
    this.#points = new Map(points.map((point, index) => [locations[index].id, point]));
    this.#svg.replaceChildren(...points.map(this.#createMarker));
    if (pixelsPerKilometer === null && points.length > MAX_SITES_ON_CIRCLE) this.#addDistrictLabels(points);
    this.#updateMarkers();
    this.#showScale(pixelsPerKilometer);
    this.showFlows(this.#flows);
  };

  /** @type {(point: Point, index: number) => SVGElement} */
  #createMarker = (point, index) => {
    const marker = createSvg("g", { class: "marker", transform: `translate(${point.x},${point.y})` });
    marker.onclick = () => this.selectSite(this.#sites[index].location.id);
    marker.onpointerenter = () => this.#showTooltip(index);
    // After a touch the tooltip stays, until the next one.
    marker.onpointerleave = (event) => void (event.pointerType === "mouse" && this.#showTooltip(-1));
    // The circle is never replaced, since a click needs the same element at its start and its end.
    marker.append(createSvg("circle"), createSvg("g"));
    return marker;
  };

  /** @param {Point[]} points */
  #addDistrictLabels(points) {
    for (const [district = "", members] of Map.groupBy(points, (_, index) => this.#sites[index].location.district)) {
      const x = members.reduce((sum, point) => sum + point.x, 0) / members.length;
      const y = Math.min(...members.map((point) => point.y)) - this.#maxRadius - 8;
      this.#svg.append(createLabel(district, x, y));
    }
  }

  #updateMarkers() {
    const maxSlotCount = Math.max(1, ...this.#sites.map((site) => site.slotCount));
    const labeledIndexes = selectLabels(
      [...this.#points.values()],
      this.#maxRadius,
      this.#sites.map(({ location: { id }, badge }) => ({
        length: Math.min(id.length, MAX_LABEL_LENGTH),
        priority: id === this.#selectedId ? 2 : Number(Boolean(badge)),
      })),
    );
    this.#showTooltip(this.#hoveredIndex);
    this.#sites.forEach(({ location, slotCount, load, badge }, index) => {
      const [circle, decorations] = this.#svg.children[index].children;
      const radius = this.#maxRadius * Math.max(0.55, Math.sqrt(slotCount / maxSlotCount));
      const parts = [];
      if (location.id === this.#selectedId) parts.push(createSvg("circle", { class: "selection", r: radius + 4 }));
      if (radius >= MIN_PERCENT_RADIUS) {
        parts.push(
          createSvg("text", { class: `percent ${getLoadClass(load)}` }, load === null ? "?" : formatPercent(load)),
        );
      }
      if (labeledIndexes.has(index)) parts.push(createLabel(location.id, 0, radius + 9));
      if (badge) {
        const attributes = { class: `badge ${badge.tone}`, transform: `translate(${0.8 * radius},${-0.8 * radius})` };
        parts.push(
          createSvg(
            "g",
            attributes,
            createSvg("circle", { r: Math.max(6, this.#maxRadius / 4) }),
            createSvg("text", {}, badge.symbol),
          ),
        );
      }
      setAttributes(circle, { class: getLoadClass(load), r: radius });
      updateChildren(decorations, ...parts);
    });
  }

  /** @param {number} hoveredIndex -1 for no site */
  #showTooltip = (hoveredIndex) => {
    this.#hoveredIndex = hoveredIndex;
    const site = this.#sites[hoveredIndex];
    const point = site && this.#points.get(site.location.id);
    this.#tooltip.hidden = !point;
    if (!site || !point) return;
    const [isLeft, isAbove] = [point.x > this.container.clientWidth / 2, point.y > this.container.clientHeight / 2];
    updateChildren(this.#tooltip, createId(site.location.id), createSpan("muted", site.description));
    this.#tooltip.style.left = `${point.x + (isLeft ? -1 : 1) * this.#maxRadius}px`;
    this.#tooltip.style.top = `${point.y}px`;
    this.#tooltip.style.translate = `${isLeft ? -100 : 0}% ${isAbove ? -100 : 0}%`;
  };

  /** @param {number | null} pixelsPerKilometer */
  #showScale(pixelsPerKilometer) {
    if (pixelsPerKilometer === null) return this.#scale.replaceChildren("Schematic, grouped by district");
    const kilometers = Number((70 / pixelsPerKilometer).toPrecision(1));
    const bar = createSpan("scale-bar");
    bar.style.width = `${kilometers * pixelsPerKilometer}px`;
    this.#scale.replaceChildren(bar, `${formatDecimal(kilometers)} km`);
  }
}
