// Element construction. A string is always a text node, so no data is ever parsed as markup.

const MAX_PAGE_SIZE = 1000;

/**
 * @param {string} selector a tag name and class names, such as `div.row.muted`
 * @param {Child[]} children
 */
export function createElement(selector, ...children) {
  const [tagName, ...classNames] = selector.split(".");
  const element = document.createElement(tagName);
  element.classList.add(...classNames.filter(Boolean));
  element.append(...children.filter((child) => child !== false && child !== undefined));
  return element;
}

/**
 * @param {string} selector class names, such as `.item.row`
 * @param {string} href
 * @param {boolean} isCurrent
 * @param {Child[]} children
 */
export function createLink(selector, href, isCurrent, ...children) {
  const link = createElement(`a${selector}`, ...children);
  link.setAttribute("href", href);
  link.setAttribute("aria-current", String(isCurrent));
  return link;
}

/** @param {string} selector class names @param {string} label @param {() => unknown} handleClick */
export function createButton(selector, label, handleClick) {
  const button = createElement(`button${selector}`, label);
  button.addEventListener("click", handleClick);
  return button;
}

/**
 * Returns a list that shows `pageSize` items, and the others on request. It has a listener, so it cannot be patched.
 * @template T
 * @param {T[]} items
 * @param {number} pageSize
 * @param {(item: T, index: number) => HTMLElement} createItem
 * @param {HTMLElement} [container] receives the items
 */
export function createPagedList(items, pageSize, createItem, container = createElement("div")) {
  let shownCount = 0;
  const button = createButton(".more", "", () => showItems(MAX_PAGE_SIZE));
  const showItems = (/** @type {number} */ count) => {
    container.append(
      ...items.slice(shownCount, shownCount + count).map((item) => createItem(item, shownCount++)),
    );
    const hiddenCount = items.length - shownCount;
    button.hidden = hiddenCount === 0;
    button.textContent =
      hiddenCount > MAX_PAGE_SIZE
        ? `Show ${MAX_PAGE_SIZE} of ${hiddenCount} more`
        : `Show ${hiddenCount} more`;
  };
  showItems(pageSize);
  return createElement("div", container, button);
}

/** @template T @param {string[]} headers @param {T[]} items @param {number} pageSize @param {(item: T) => Child[]} createCells */
export function createPagedTable(headers, items, pageSize, createCells) {
  return createPagedList(
    items,
    pageSize,
    (item) => createTableRow(createCells(item)),
    createTable(headers, []),
  );
}

/** @param {Child[]} cells */
function createTableRow(cells) {
  return createElement("tr", ...cells.map((cell) => createElement("td", cell)));
}

/** Returns a section whose content is created when it is first opened. @param {Child[]} summary @param {boolean} isOpen @param {() => Child[]} createContent */
export function createDetails(summary, isOpen, createContent) {
  const details = /** @type {HTMLDetailsElement} */ (
    createElement("details", createElement("summary", ...summary))
  );
  details.addEventListener("toggle", () => details.append(createElement("div", ...createContent())), {
    once: true,
  });
  details.open = isOpen;
  return details;
}

/** @param {HTMLElement} element @param {Partial<CSSStyleDeclaration>} style */
export function applyStyle(element, style) {
  Object.assign(element.style, style);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** Returns a form control. @param {string} id */
export function getControl(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * Makes the children of `parent` equal to `children`. Existing nodes are updated in place, which keeps the
 * focus and a click in progress across polls. A link or a command is never turned into another
 * one, which that click would then trigger. Event listeners of `children` are not transferred.
 * @param {Node} parent
 * @param {Child[]} children
 */
export function patchChildren(parent, children) {
  const nodes = [...createElement("div", ...children).childNodes];
  const existing = [...parent.childNodes];
  existing.slice(nodes.length).forEach((node) => node.remove());
  nodes.forEach((node, index) => {
    const old = existing[index];
    if (!old) {
      parent.appendChild(node);
    } else if (old.isEqualNode(node)) {
      return;
    } else if (old instanceof HTMLElement && node instanceof HTMLElement && hasSameRole(old, node)) {
      copyAttributes(node, old);
      patchChildren(old, [...node.childNodes]);
    } else {
      old.replaceWith(node);
    }
  });
}

/** @param {HTMLElement} first @param {HTMLElement} second */
function hasSameRole(first, second) {
  return (
    first.tagName === second.tagName &&
    ["href", "data-command"].every((name) => first.getAttribute(name) === second.getAttribute(name))
  );
}

/** @param {HTMLElement} source @param {HTMLElement} target */
function copyAttributes(source, target) {
  for (const name of new Set([...target.getAttributeNames(), ...source.getAttributeNames()])) {
    const value = source.getAttribute(name);
    if (value === null) {
      target.removeAttribute(name);
    } else if (name === "style") {
      target.style.cssText = value; // The security policy forbids setting the attribute.
    } else {
      target.setAttribute(name, value);
    }
  }
}

/** @param {string[]} headers @param {Child[][]} rows */
export function createTable(headers, rows) {
  return createElement(
    "table",
    createElement("tr", ...headers.map((header) => createElement("th", header))),
    ...rows.map(createTableRow),
  );
}

/** @param {Record<string, string>} valuesByLabel */
export function createStatistics(valuesByLabel) {
  return createElement(
    "div.statistics",
    ...Object.entries(valuesByLabel).map(([label, value]) =>
      createElement("div", createElement("span.muted", label), createElement("strong", value)),
    ),
  );
}

/** @param {string[]} lines */
export function createCodeBlock(lines) {
  return createElement("pre", ...lines.map((line) => createElement("div", line)));
}

/** States how many items a list omits. @param {number} totalCount @param {number} limit */
export function createOverflowNote(totalCount, limit) {
  return totalCount > limit && createElement("p.muted", `and ${totalCount - limit} more`);
}

/** Returns a button for `addCommandListener`, which can be patched. @param {string} command @param {string} label @param {string} [selector] class names */
export function createCommandButton(command, label, selector = "") {
  const button = createElement(`button${selector}`, label);
  button.dataset.command = command;
  return button;
}

/** @param {string} containerId @param {(command: string) => unknown} runCommand */
export function addCommandListener(containerId, runCommand) {
  getElement(containerId).addEventListener("click", ({ target }) => {
    const { command } = /** @type {HTMLElement} */ (target).dataset;
    if (command) {
      runCommand(command);
    }
  });
}

/** Returns an input and the label that contains it. @param {string} text @param {Record<string, string>} properties */
export function createField(text, properties) {
  const input = Object.assign(document.createElement("input"), properties);
  return { input, label: createElement("label.field", createElement("span", text), input) };
}
