// Updates the page in place, so that a refresh keeps the focus, the selection, a pressed link and text that is being composed.

/** The only handlers that a patched element may have. They must not refer to the element that they were created with. */
const HANDLER_NAMES = /** @type {const} */ (["onclick", "oninput", "onsubmit"]);

/**
 * Pairs each node with its name, its data-key, and its number among the nodes that share those.
 * @param {Iterable<Node>} nodes
 */
function indexNodes(nodes) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  /** @type {Map<string, Node>} */
  const nodesByKey = new Map();
  for (const node of nodes) {
    const key = `${node.nodeName} ${node instanceof Element ? node.getAttribute("data-key") : ""}`;
    const count = counts.get(key) ?? 0;
    counts.set(key, count + 1);
    nodesByKey.set(`${count} ${key}`, node);
  }
  return nodesByKey;
}

/**
 * Makes the children of parent equal to content, whose nodes it may consume.
 * @param {Element} parent
 * @param {Content[]} content
 */
export function patchChildren(parent, content) {
  const current = indexNodes(parent.childNodes);
  const expected = indexNodes(content.map((child) => typeof child === "string" ? new Text(child) : child));
  for (const [key, node] of current) {
    if (!expected.has(key)) {
      parent.removeChild(node);
    }
  }
  let next = parent.firstChild;
  for (const [key, expectedNode] of expected) {
    const node = current.get(key) ?? expectedNode;
    if (node === next) {
      next = next.nextSibling;
    } else {
      parent.insertBefore(node, next);
    }
    if (node !== expectedNode) {
      patchNode(node, expectedNode);
    }
  }
}

/**
 * The attribute value of a control that the user has changed has no effect, so a patch never overwrites input.
 * @param {Node} node
 * @param {Node} expected It has the same nodeName.
 */
function patchNode(node, expected) {
  if (!(node instanceof Element && expected instanceof Element)) {
    if (node.nodeValue !== expected.nodeValue) {
      node.nodeValue = expected.nodeValue;
    }
    return;
  }
  for (const name of node.getAttributeNames().filter((name) => !expected.hasAttribute(name))) {
    node.removeAttribute(name);
  }
  for (const { name, value } of expected.attributes) {
    if (node.getAttribute(name) !== value) {
      node.setAttribute(name, value);
    }
  }
  for (const name of HANDLER_NAMES) {
    Reflect.set(node, name, Reflect.get(expected, name));
  }
  patchChildren(node, [...expected.childNodes]);
}
