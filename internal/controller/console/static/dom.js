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
 * Returns the address of a page. It omits the empty parameters.
 * @param {string[]} path
 * @param {Record<string, string | undefined>} parameters
 */
export function getAddress(path, parameters = {}) {
  const query = String(new URLSearchParams(Object.entries(parameters).flatMap(([name, value]) => value ? [[name, value]] : [])));
  return `#/${path.map(encodeURIComponent).join("/")}${query && `?${query}`}`;
}

/**
 * Links to the page of a host or a tenant, or to one of its parts.
 * @param {"hosts" | "tenants"} collection
 * @param {string} name
 * @param {string[]} part
 */
export function createLink(collection, name, ...part) {
  return createElement("a", { href: getAddress([collection, name, ...part]) }, name);
}

/**
 * Links to the page that shows a resource of any kind.
 * @param {{kind: string, tenant?: string, name: string}} resource
 * @returns {Content}
 */
export function createResourceLink({ kind, tenant, name }) {
  /** @type {Record<string, string[] | undefined>} */
  const paths = tenant && kind !== "tenant"
    ? { port: ["tenants", tenant, "ports", name], network: ["tenants", tenant, "networks", name] }
    : { tenant: ["tenants", name], host: ["hosts", name], address_pool: ["outside"] };
  const path = paths[kind] ?? (tenant && kind !== "token" && ["tenants", tenant]);
  return path ? createElement("a", { href: getAddress(path) }, name) : name;
}

/**
 * Creates the heading of a tenant's pages, with links to the others.
 * @param {string} tenant
 * @param {"policy" | "usage"} selected
 * @param {Content[]} badges
 */
export function createTenantHeading(tenant, selected, ...badges) {
  const addresses = { policy: getAddress(["tenants", tenant]), usage: getAddress(["tenants", tenant, "usage"]), history: getAddress(["history"], { tenant }) };
  return createElement("h1", {}, tenant, ...badges, createElement("span", { class: "tabs" },
    ...Object.entries(addresses).map(([name, href]) => createElement("a", { href, "aria-current": String(name === selected) }, name))));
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
  return createElement("section", { "data-key": title.replace(/[\d,]/g, "") }, createElement("h2", {}, title), ...children);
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
  const form = createElement("form", { autocomplete: "off" }, ...fields, createElement("button", { type: "submit" }, submitLabel));
  form.onsubmit = (event) => {
    event.preventDefault();
    const values = new FormData(/** @type {HTMLFormElement} */ (event.target));
    handleSubmit(Object.fromEntries([...values].map(([name, value]) => [name, String(value).trim()])));
  };
  return form;
}
