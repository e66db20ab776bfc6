// The only way in which the page is built. Strings become text nodes, never markup.

const SVG = "http://www.w3.org/2000/svg";

// Control and direction characters would let a name or a memo pose as other text.
const INVISIBLE = /[\0-\x08\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069]/g;

function build(node, { style = {}, ...attributes }, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  Object.assign(node.style, style);
  node.append(...children);
  return node;
}

export const element = (tag, attributes = {}, ...children) =>
  build(document.createElement(tag), attributes, children);

export const shape = (tag, attributes = {}, ...children) =>
  build(document.createElementNS(SVG, tag), attributes, children);

/** Text that somebody else chose, kept from reordering what stands around it. */
export const foreign = (text) => element("bdi", {}, text.replace(INVISIBLE, "\ufffd"));

/** Leaves an unchanged part alone, so that its links, focus and selection survive. */
export function fill(selector, ...children) {
  const target = document.querySelector(selector);
  const fresh = target.cloneNode();
  fresh.append(...children);
  if (!fresh.isEqualNode(target)) target.replaceChildren(...fresh.childNodes);
}

/** `columns` are [heading, class, the content of an item's cell]. */
export function table(columns, items, rowAttributes = () => ({})) {
  const headings = columns.map(([heading, kind]) => element("th", { class: kind }, heading));
  const cells = (item) =>
    columns.map(([, kind, content]) => element("td", { class: kind }, ...[content(item)].flat()));
  const rows = items.map((item) => element("tr", rowAttributes(item), ...cells(item)));
  const head = element("thead", {}, element("tr", {}, ...headings));
  return element("table", {}, head, element("tbody", {}, ...rows));
}

export function bar(fraction, kind = "") {
  const width = `${Math.min(fraction, 1) * 100}%`;
  return element("span", { class: `bar ${kind}` }, element("span", { style: { width } }));
}
