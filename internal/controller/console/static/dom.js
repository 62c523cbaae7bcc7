// Element constructors. A string always becomes a text node or an attribute value, never markup.

/**
 * @template {Element} Result
 * @param {Result} element
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} children
 */
export function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * Links to the page of a host or a tenant.
 * @param {"hosts" | "tenants"} collection
 * @param {string} name
 * @param {string} text
 */
export function createLink(collection, name, text = name) {
  return createElement("a", { href: `#/${collection}/${encodeURIComponent(name)}` }, text);
}

/**
 * @param {Severity} severity
 * @param {string} text
 */
export function createBadge(severity, text) {
  return createElement("span", { class: `badge ${severity}` }, text);
}

/** @param {string} text */
export function createNote(text) {
  return createElement("p", { class: "note" }, text);
}

/**
 * @param {string} title
 * @param {Content[]} children
 */
export function createSection(title, ...children) {
  return createElement("section", {}, createElement("h2", {}, title), ...children);
}

/** @param {[label: string, value: Content, note: string][]} statistics */
export function createStatistics(statistics) {
  return createElement("div", { class: "statistics" }, ...statistics.map(([label, value, note]) =>
    createSection(label, createElement("strong", {}, value), createNote(note))));
}

/** @param {[Severity, string][]} entries */
export function createLegend(entries) {
  return createElement("ul", { class: "legend" }, ...entries.map(([severity, text]) => createElement("li", { class: severity }, text)));
}

/**
 * @param {string} label
 * @param {HTMLElement} control
 */
export function createField(label, control) {
  return createElement("label", {}, label, control);
}

/**
 * @param {string} submitLabel
 * @param {HTMLElement[]} fields
 * @param {(values: Record<string, string>) => void} handleSubmit Receives the trimmed values by field name.
 */
export function createForm(submitLabel, fields, handleSubmit) {
  const form = createElement("form", {}, ...fields, createElement("button", { type: "submit" }, submitLabel));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    handleSubmit(Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value).trim()])));
  });
  return form;
}
