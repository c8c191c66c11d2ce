// Builds elements, and applies them to the page in place, which keeps selection, focus and scroll positions.

const SVG_TAGS = new Set(["svg", "path", "title"]);

/** Values enter the page as text nodes and attributes only, never as markup. */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const getKey = (node) => `${node.nodeName} ${node.id ?? ""}`;

function patchNode(node, source) {
  if (node.isEqualNode(source)) return;
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = source.data;
    return;
  }
  for (const name of node.getAttributeNames()) if (!source.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of source.attributes) node.setAttribute(name, value);
  patchChildren(node, [...source.childNodes]);
}

/** A child is reused for the next source with the same tag and `id`. */
function patchChildren(parent, sources) {
  const unused = Map.groupBy(parent.childNodes, getKey);
  const nodes = sources.map((source) => unused.get(getKey(source))?.shift() ?? source);
  for (const node of [...unused.values()].flat()) node.remove();
  nodes.forEach((node, index) => {
    if (node !== sources[index]) patchNode(node, sources[index]);
    if (node !== parent.childNodes[index]) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

export function updateChildren(parent, sources) {
  const selection = getSelection();
  const getEnds = () => [selection.anchorNode, selection.anchorOffset, selection.focusNode, selection.focusOffset];
  const ends = getEnds();
  patchChildren(parent, sources);
  const [anchor, anchorOffset, focus, focusOffset] = ends;
  // Changing or moving a text node collapses a selection within it.
  if (anchor?.isConnected && focus.isConnected && getEnds().some((value, index) => value !== ends[index])) {
    const clampOffset = (node, offset) => Math.min(offset, node.length ?? node.childNodes.length);
    selection.setBaseAndExtent(anchor, clampOffset(anchor, anchorOffset), focus, clampOffset(focus, focusOffset));
  }
}
