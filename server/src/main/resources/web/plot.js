// A plot of two-dimensional centers, with equal scales on both axes.
import { createHeading, createNote, formatCount } from "./elements.js";

// A narrow screen gets a smaller plot, because scaling it down would shrink its labels.
const WIDTH = Math.max(320, Math.min(1000, innerWidth - 40));
const HEIGHT = Math.min(520, WIDTH);
const MARGIN = { left: 84, right: 24, top: 16, bottom: 52 };
const MAX_MARKER_RADIUS = 9;
const TICK_SPACING = Math.min(110, WIDTH / 7);

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

/** Returns the multiples of a power of ten times 1, 2 or 5 between `min` and `max`. */
function listTicks(min, max, pixelCount) {
  const minStep = ((max - min) * TICK_SPACING) / pixelCount;
  const step = [1, 2, 5, 10].map((factor) => factor * 10 ** Math.floor(Math.log10(minStep))).find((value) => value >= minStep);
  const first = Math.ceil(min / step);
  return Array.from({ length: Math.floor(max / step) - first + 1 }, (_, index) => Number(((first + index) * step).toPrecision(12)));
}

/** Plots a result table whose rows start with the center's number, two coordinates and point_count. */
export function createCenterPlot(csv, input) {
  // A quoted name may contain any character, but the rows have only numbers.
  const field = '("(?:[^"]|"")*"|[^,"]*)';
  const header = new RegExp(`^center,${field},${field},point_count[^\\n]*\\n`).exec(csv);
  if (!header) {
    return [];
  }
  const rows = csv.slice(header[0].length).trim().split("\n").map((line) => line.split(",").map(Number));
  // A geographic result has the latitude first.
  const [x, y] = (input.metric === "geographic" ? [2, 1] : [1, 2]).map((index) => {
    const min = rows.reduce((bound, row) => Math.min(bound, row[index]), Infinity);
    const max = rows.reduce((bound, row) => Math.max(bound, row[index]), -Infinity);
    const name = header[index].startsWith('"') ? header[index].slice(1, -1).replaceAll('""', '"') : header[index];
    return { index, name, middle: (min + max) / 2, extent: 1.06 * (max - min) || Math.abs(max) || 1 };
  });
  const width = WIDTH - MARGIN.left - MARGIN.right;
  const height = HEIGHT - MARGIN.top - MARGIN.bottom;
  const bottom = MARGIN.top + height;
  const scale = Math.min(width / x.extent, height / y.extent);
  const getLeft = (value) => MARGIN.left + width / 2 + (value - x.middle) * scale;
  const getTop = (value) => MARGIN.top + height / 2 - (value - y.middle) * scale;
  const getTicks = (axis, pixelCount) => listTicks(axis.middle - pixelCount / scale / 2, axis.middle + pixelCount / scale / 2, pixelCount);
  const maxPointCount = rows.reduce((max, row) => Math.max(max, row[3]), 1);
  const description = `${formatCount(rows.length)} centers. Horizontal: ${x.name}. Vertical: ${y.name}. Larger markers have more points.`;
  const plot = createShape("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": description },
    ...getTicks(x, width).flatMap((value) => [
      createShape("line", { x1: getLeft(value), x2: getLeft(value), y1: MARGIN.top, y2: bottom }),
      createShape("text", { x: getLeft(value), y: bottom + 18, "text-anchor": "middle" }, value)]),
    ...getTicks(y, height).flatMap((value) => [
      createShape("line", { x1: MARGIN.left, x2: MARGIN.left + width, y1: getTop(value), y2: getTop(value) }),
      createShape("text", { x: MARGIN.left - 6, y: getTop(value) + 4, "text-anchor": "end" }, value)]),
    createShape("text", { x: MARGIN.left + width / 2, y: HEIGHT - 10, "text-anchor": "middle" }, x.name),
    createShape("text", { transform: `translate(16 ${MARGIN.top + height / 2}) rotate(-90)`, "text-anchor": "middle" }, y.name));
  rows.forEach((row) => plot.append(createShape("circle",
    { cx: getLeft(row[x.index]), cy: getTop(row[y.index]), r: Math.max(1.5, MAX_MARKER_RADIUS * Math.sqrt(row[3] / maxPointCount)) })));
  return [createHeading("Centers"), plot, createNote(description)];
}
