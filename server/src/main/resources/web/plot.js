// A plot of two-dimensional centers, with equal scales on both axes.
import { createHeading, createNote, formatCount } from "./elements.js";

// A narrow screen gets a smaller plot, because scaling it down would shrink its labels.
const WIDTH = Math.max(320, Math.min(1000, innerWidth - 40));
const MIN_HEIGHT = 140;
const MAX_HEIGHT = Math.min(520, WIDTH) - 68;
const MARGIN = { left: 84, right: 24, top: 16, bottom: 52 };
const MAX_MARKER_RADIUS = 9;
const TICK_SPACING = { horizontal: Math.min(72, WIDTH / 6), vertical: 28 };
const MAX_TICK_DIGITS = 5;

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

/** Returns the multiples of a power of ten times 1, 2 or 5 between `min` and `max`, at least `minStep` apart. */
function listTicks(min, max, minStep) {
  const step = [1, 2, 5, 10].map((factor) => factor * 10 ** Math.floor(Math.log10(minStep))).find((value) => value >= minStep);
  const first = Math.ceil(min / step);
  return Array.from({ length: Math.floor(max / step) - first + 1 }, (_, index) => Number(((first + index) * step).toPrecision(12)));
}

const formatTick = (value) => (value !== 0 && (Math.abs(value) >= 1e7 || Math.abs(value) < 1e-4) ? value.toExponential() : String(value));

/** Returns the title and ticks of an axis. If the labels would be long, they are differences from an origin that the title names. */
function layOutAxis({ name, middle, limit }, pixelCount, scale, tickSpacing) {
  const radius = pixelCount / scale / 2;
  const digitCount = Math.floor(Math.log10(Math.abs(middle) / radius));
  const origin = digitCount >= MAX_TICK_DIGITS ? Number(middle.toPrecision(Math.min(17, digitCount))) : 0;
  const center = middle - origin;
  return {
    title: origin === 0 ? name : `${name} ${origin > 0 ? "−" : "+"} ${Math.abs(origin)}`,
    ticks: listTicks(Math.max(center - radius, -limit - origin), Math.min(center + radius, limit - origin), tickSpacing / scale)
      .map((value) => ({ label: formatTick(value), offset: (value - center) * scale })),
  };
}

/** Plots a result table whose columns are the center's number, two coordinates, point_count and further statistics. */
export function createCenterPlot(csv, input) {
  // A quoted name may contain any character, and so may a candidate's id, which follows the plotted numbers.
  const field = '("(?:[^"]|"")*"|[^,"\\n]*)';
  // In a result of release 2.0.0, a coordinate may be named point_count too.
  const header = new RegExp(`^center,${field},${field},point_count(?:,(?!point_count[,\\n])${field})*\\n`).exec(csv);
  if (!header) {
    return [];
  }
  const rows = csv.slice(header[0].length).replaceAll(/"[^"]*"/g, "").trim().split("\n").map((line) => line.split(",").map(Number));
  const geographic = input.metric === "geographic";
  // A geographic result has the latitude first.
  const [x, y] = (geographic ? [2, 1] : [1, 2]).map((index) => {
    const min = rows.reduce((bound, row) => Math.min(bound, row[index]), Infinity);
    const max = rows.reduce((bound, row) => Math.max(bound, row[index]), -Infinity);
    const name = header[index].startsWith('"') ? header[index].slice(1, -1).replaceAll('""', '"') : header[index];
    return { index, name, middle: min / 2 + max / 2, extent: 1.06 * (max - min), limit: geographic ? Math.max(90 * index, -min, max) : Infinity };
  });
  const width = WIDTH - MARGIN.left - MARGIN.right;
  // A constant coordinate does not limit the scale. If both are constant, the plot shows an interval of 1.
  const scale = x.extent > 0 || y.extent > 0 ? Math.min(width / x.extent, MAX_HEIGHT / y.extent) : MIN_HEIGHT;
  const height = Math.max(MIN_HEIGHT, y.extent * scale);
  const bottom = MARGIN.top + height;
  const [centerLeft, centerTop] = [MARGIN.left + width / 2, MARGIN.top + height / 2];
  const getLeft = (value) => centerLeft + (value - x.middle) * scale;
  const getTop = (value) => centerTop - (value - y.middle) * scale;
  const xAxis = layOutAxis(x, width, scale, TICK_SPACING.horizontal);
  const yAxis = layOutAxis(y, height, scale, TICK_SPACING.vertical);
  const maxPointCount = rows.reduce((max, row) => Math.max(max, row[3]), 1);
  const description = `${formatCount(rows.length)} centers. Horizontal: ${xAxis.title}. Vertical: ${yAxis.title}. Larger markers have more points.`;
  const plot = createShape("svg", { viewBox: `0 0 ${WIDTH} ${bottom + MARGIN.bottom}`, role: "img", "aria-label": description },
    ...xAxis.ticks.flatMap(({ label, offset }) => [
      createShape("line", { x1: centerLeft + offset, x2: centerLeft + offset, y1: MARGIN.top, y2: bottom }),
      createShape("text", { x: centerLeft + offset, y: bottom + 18, "text-anchor": "middle" }, label)]),
    ...yAxis.ticks.flatMap(({ label, offset }) => [
      createShape("line", { x1: MARGIN.left, x2: MARGIN.left + width, y1: centerTop - offset, y2: centerTop - offset }),
      createShape("text", { x: MARGIN.left - 6, y: centerTop - offset + 4, "text-anchor": "end" }, label)]),
    createShape("text", { x: centerLeft, y: bottom + MARGIN.bottom - 10, "text-anchor": "middle" }, xAxis.title),
    createShape("text", { transform: `translate(16 ${centerTop}) rotate(-90)`, "text-anchor": "middle" }, yAxis.title));
  rows.forEach((row) => plot.append(createShape("circle",
    { cx: getLeft(row[x.index]), cy: getTop(row[y.index]), r: Math.max(1.5, MAX_MARKER_RADIUS * Math.sqrt(row[3] / maxPointCount)) })));
  return [createHeading("Centers"), plot, createNote(description)];
}
