// DOM builders and number formats. Strings become text nodes, so users' text is never parsed as HTML.

/** Replaces the bidirectional controls in users' text, which would reorder the text after it. */
export const escapeBidiControls = (text) =>
  text.replace(/[\u202a-\u202e\u2066-\u2069]/g, (control) => `\\u${control.charCodeAt(0).toString(16)}`);

/** Creates an element. The property `key` identifies it among its siblings across refreshes. */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.map((child) => (typeof child === "string" ? escapeBidiControls(child) : child)));
  return element;
}

const getIdentity = (node) => `${node.nodeName} ${node.key ?? ""}`;

/** Makes the children of `parent` equal to `nodes` by editing the existing ones, which keep their scroll offset, focus and selection. */
export function updateChildren(parent, nodes) {
  const unusedChildren = Map.groupBy(parent.childNodes, getIdentity);
  const children = nodes.filter((node) => node !== "").map((node) => {
    const child = unusedChildren.get(getIdentity(node))?.shift();
    return child ? updateNode(child, node) : node;
  });
  [...unusedChildren.values()].flat().forEach((child) => child.remove());
  let next = parent.firstChild;
  for (const child of children) {
    if (child === next) {
      next = next.nextSibling;
    } else {
      parent.insertBefore(child, next);
    }
  }
}

function updateNode(node, source) {
  if (node.isEqualNode(source)) {
    return node;
  }
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = source.data;
    return node;
  }
  node.getAttributeNames().filter((name) => !source.hasAttribute(name)).forEach((name) => node.removeAttribute(name));
  // The content security policy allows styles only through the style object.
  source.getAttributeNames().forEach((name) => (name === "style" ? (node.style.cssText = source.style.cssText) : node.setAttribute(name, source.getAttribute(name))));
  updateChildren(node, [...source.childNodes]);
  return node;
}

/** Creates a table. Each column is [heading, row => cell content, CSS class]. */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) {
    return createNote(emptyText);
  }
  const createRow = (tag, getContent, key) =>
    createElement("tr", { key }, ...columns.map((column) => createElement(tag, { className: column[2] ?? "" }, getContent(column))));
  const head = createElement("thead", {}, createRow("th", (column) => column[0]));
  const body = createElement("tbody", {}, ...rows.map((row) => createRow("td", (column) => column[1](row), row.id)));
  return createElement("div", { className: "table" }, createElement("table", {}, head, body));
}

export function createFigures(valuesByLabel) {
  const figures = Object.entries(valuesByLabel).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)));
  return createElement("dl", { className: "figures" }, ...figures);
}

/** Creates a horizontal bar. Each segment is [CSS class, length]. */
export function createBar(totalLength, ...segments) {
  return createElement("div", { className: "bar" }, ...segments.filter(([, length]) => length > 0).map(([className, length]) => {
    const segment = createElement("span", { className });
    segment.style.width = `${totalLength > 0 ? (100 * length) / totalLength : 0}%`;
    return segment;
  }));
}

export const createHeading = (...children) => createElement("h2", {}, ...children);
/** Isolates a user's name, so that a right-to-left script does not reorder its neighbors. */
export const createName = (text) => createElement("bdi", {}, text);
export const createNote = (text) => createElement("p", { className: "muted" }, text);
export const createStateLabel = (state) => createElement("span", { className: `state state-${state.toLowerCase()}` }, state);
export const countByState = (items, ...states) => formatCount(items.filter((item) => states.includes(item.state)).length);
export const formatCount = (count) => count.toLocaleString("en-US");
export const formatSeconds = (seconds) => (seconds < 600 ? `${seconds.toFixed(2)} s` : `${(seconds / 60).toFixed(0)} min`);

/** Returns the digits that identify a number, with an exponent if it is very large or small. */
export const formatExactValue = (value) => (String(value).includes("e") ? String(value) : value.toLocaleString("en-US", { maximumSignificantDigits: 21 }));

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const exponent = Math.floor(Math.log2(Math.max(1, byteCount)) / 10);
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${units[exponent]}`;
}
