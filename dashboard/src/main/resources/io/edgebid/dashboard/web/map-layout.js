// Computes each site's position and size on the map, in pixels.

const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));
const KILOMETERS_PER_DEGREE = 111.2;
export const MAX_SITES_ON_CIRCLE = 12;
const SEPARATION_PASS_COUNT = 40;
const LABEL_CHARACTER_WIDTH = 7;
const LABEL_HEIGHT = 14;

/**
 * @param {SiteLocation[]} locations
 * @param {number} width
 * @param {number} height
 * @returns {{points: Point[], maxRadius: number, pixelsPerKilometer: number | null}} no scale if the layout is schematic
 */
export function computeLayout(locations, width, height) {
  const maxRadius = Math.max(2, Math.min(34, (0.2 * Math.min(width, height)) / Math.sqrt(locations.length)));
  const projected = projectCoordinates(locations);
  const points = projected ?? arrangeByDistrict(locations, width / height);
  const padding = Math.max(2 * maxRadius + 4, 2 * LABEL_HEIGHT);
  const scale = fitPoints(points, width, height, padding);
  // A small city has room for a label under every site.
  const minDistance = 2.3 * maxRadius + (points.length <= MAX_SITES_ON_CIRCLE ? 2 * LABEL_HEIGHT : 0);
  separatePoints(points, minDistance, width, height, padding);
  return { points, maxRadius, pixelsPerKilometer: projected && scale };
}

/**
 * Projects to kilometers. Returns null unless every site has coordinates and they are not all equal.
 * @param {SiteLocation[]} locations
 */
function projectCoordinates(locations) {
  const { latitude: baseLatitude = 0, longitude: baseLongitude = 0 } = locations[0];
  const points = [];
  for (const { latitude, longitude } of locations) {
    if (latitude === undefined || longitude === undefined) return null;
    // The remainder keeps a city on the antimeridian in one piece.
    const degreesEast = ((longitude - baseLongitude + 540) % 360) - 180;
    points.push({
      x: degreesEast * Math.cos((baseLatitude * Math.PI) / 180) * KILOMETERS_PER_DEGREE,
      y: (baseLatitude - latitude) * KILOMETERS_PER_DEGREE,
    });
  }
  return points.some((point) => point.x || point.y) ? points : null;
}

/**
 * Puts a few sites on one circle. With more, each district gets one cell of a grid, with its sites on a spiral.
 * @type {(locations: SiteLocation[], aspectRatio: number) => Point[]}
 */
const arrangeByDistrict = (locations, aspectRatio) => {
  const districts = [...Map.groupBy(locations.keys(), (index) => locations[index].district).values()];
  const points = new Array(locations.length);
  /** @type {(x: number, y: number, radius: number, angle: number) => Point} */
  const offsetPoint = (x, y, radius, angle) => ({ x: x + radius * Math.sin(angle), y: y - radius * Math.cos(angle) });
  if (points.length <= MAX_SITES_ON_CIRCLE) {
    districts
      .flat()
      .forEach((index, rank) => (points[index] = offsetPoint(0, 0, 1, (2 * Math.PI * rank) / points.length)));
    return points;
  }
  const columnCount = Math.max(1, Math.round(Math.sqrt(districts.length * aspectRatio)));
  const cellSize = 2 * Math.sqrt(Math.max(...districts.map((members) => members.length))) + 3;
  districts.forEach((members, cell) => {
    const [x, y] = [cellSize * (cell % columnCount), cellSize * Math.floor(cell / columnCount)];
    members.forEach((index, rank) => (points[index] = offsetPoint(x, y, Math.sqrt(rank + 0.5), rank * GOLDEN_ANGLE)));
  });
  return points;
};

/**
 * Centers and scales the points in place, and returns the scale.
 * @type {(points: Point[], width: number, height: number, padding: number) => number}
 */
const fitPoints = (points, width, height, padding) => {
  const [xs, ys] = [points.map((point) => point.x), points.map((point) => point.y)];
  const [minX, maxX, minY, maxY] = [Math.min(...xs), Math.max(...xs), Math.min(...ys), Math.max(...ys)];
  const scale = Math.min(
    Math.max(1, width - 2 * padding) / (maxX - minX || 1e-9),
    Math.max(1, height - 2 * padding) / (maxY - minY || 1e-9),
  );
  for (const point of points) {
    point.x = width / 2 + (point.x - (minX + maxX) / 2) * scale;
    point.y = height / 2 + (point.y - (minY + maxY) / 2) * scale;
  }
  return scale;
};

/**
 * Moves points apart until no site hides another.
 * @type {(points: Point[], minDistance: number, width: number, height: number, padding: number) => void}
 */
const separatePoints = (points, minDistance, width, height, padding) => {
  for (let pass = 0; pass < SEPARATION_PASS_COUNT; pass++) {
    const sorted = points.toSorted((left, right) => left.x - right.x);
    sorted.forEach((point, index) => {
      for (let next = index + 1; next < sorted.length && sorted[next].x - point.x < minDistance; next++) {
        const other = sorted[next];
        const [deltaX, deltaY] = [other.x - point.x, other.y - point.y];
        const shift = (minDistance - Math.sqrt(deltaX ** 2 + deltaY ** 2)) / 2;
        if (shift <= 0) continue;
        const angle = deltaX || deltaY ? Math.atan2(deltaY, deltaX) : next * GOLDEN_ANGLE;
        point.x -= shift * Math.cos(angle);
        point.y -= shift * Math.sin(angle);
        other.x += shift * Math.cos(angle);
        other.y += shift * Math.sin(angle);
      }
      point.x = Math.max(padding, Math.min(width - padding, point.x));
      point.y = Math.max(padding, Math.min(height - padding, point.y));
    });
  }
};

/**
 * Returns the indexes of the sites whose label fits below them. A label with a priority may cover another site.
 * @type {(points: Point[], radius: number, labels: {length: number, priority: number}[]) => Set<number>}
 */
export const selectLabels = (points, radius, labels) => {
  const boxes = points.map(({ x, y }, index) => ({
    index,
    x,
    y: y + radius + LABEL_HEIGHT / 2,
    halfWidth: (labels[index].length * LABEL_CHARACTER_WIDTH) / 2,
    priority: labels[index].priority,
  }));
  /** @type {typeof boxes} */
  const selected = [];
  for (const box of boxes.sort((left, right) => right.priority - left.priority)) {
    const coversLabel = selected.some(
      ({ x, y, halfWidth }) => Math.abs(x - box.x) < box.halfWidth + halfWidth && Math.abs(y - box.y) < LABEL_HEIGHT,
    );
    const coversSite = points.some(
      ({ x, y }, index) =>
        index !== box.index &&
        Math.hypot(Math.max(0, Math.abs(x - box.x) - box.halfWidth), y - box.y) < radius + LABEL_HEIGHT / 2,
    );
    if (!coversLabel && (box.priority > 0 || !coversSite)) selected.push(box);
  }
  return new Set(selected.map(({ index }) => index));
};
