// Building and updating the page. Words from nodes only ever become text, never markup.

export const byId = (id) => document.getElementById(id);

/** element("td.number.warning", "12 ms"); children that are missing or false are left out. */
export function element(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const made = document.createElement(tag);
  made.classList.add(...classes.filter(Boolean));
  made.append(...children.flat().filter((child) => child != null && child !== false));
  return made;
}

export const titled = (title, target) => Object.assign(target, { title });
export const lamp = (level) => element(`i.lamp.${level}`);

export const table = (headings, rows) =>
  element("table", element("tr", headings.map((heading) => element("th", heading))),
    rows.map((cells) => element("tr", cells.map((cell) => element("td", cell)))));

/** Makes a click or Enter on `target` open the details of the site or node with this name. */
export function linkTo(name, target) {
  target.dataset.node = name;
  return Object.assign(target, { title: target.title || name, tabIndex: 0 });
}

function copyAttributes(from, to) {
  for (const name of new Set([...from.getAttributeNames(), ...to.getAttributeNames()])) {
    // Whether a list of names is open is up to the reader.
    if (name === "open" || from.getAttribute(name) === to.getAttribute(name)) continue;
    // The page's content policy refuses a style that is set as an attribute.
    if (name === "style") to.style.cssText = from.style.cssText;
    else if (from.hasAttribute(name)) to.setAttribute(name, from.getAttribute(name));
    else to.removeAttribute(name);
  }
}

function patch(parent, children) {
  const old = [...parent.childNodes];
  old.slice(children.length).forEach((child) => child.remove());
  children.forEach((child, index) => {
    const present = old[index];
    if (!present) return parent.append(child);
    if (present.isEqualNode(child)) return;
    if (present.nodeName !== child.nodeName || child.nodeType === Node.TEXT_NODE) return present.replaceWith(child);
    copyAttributes(child, present);
    patch(present, [...child.childNodes]);
  });
}

/** Changes only what differs, so that hovering, selections and clicks outlive a refresh. */
export function show(parent, ...fresh) {
  const focused = parent.contains(document.activeElement) && document.activeElement.dataset.node;
  patch(parent, fresh.flat().filter(Boolean));
  // The keyboard stays with its node when that moves, as to another relay.
  if (focused && document.activeElement.dataset.node !== focused) {
    parent.querySelector(`[data-node="${CSS.escape(focused)}"]`)?.focus({ preventScroll: true });
  }
}
