// Shows the fields of a resource by their names in the API, so that a page omits none, whatever release added it.

import { createElement } from "./dom.js";

/**
 * @param {unknown} value
 * @returns {string}
 */
export function formatValue(value) {
  if (Array.isArray(value)) {
    return value.map(formatValue).join(", ");
  }
  if (typeof value === "object" && value !== null) {
    return Object.entries(value).map(([name, field]) => `${name}=${formatValue(field)}`).join(", ");
  }
  return String(value ?? "");
}

/**
 * Returns a column for each field that one of rows has, except coveredFields, the id and the version.
 * @template {object} Row
 * @param {Row[]} rows
 * @param {string[]} coveredFields
 * @returns {Columns<Row>}
 */
export function getFieldColumns(rows, coveredFields = []) {
  const names = new Set(rows.flatMap(Object.keys));
  for (const name of ["id", "version", ...coveredFields]) {
    names.delete(name);
  }
  return Object.fromEntries([...names].sort().map((name) => [name, (row) => formatValue(Reflect.get(row, name))]));
}

/**
 * Lists every field of resource.
 * @param {object} resource
 * @param {Record<string, Content>} replacements The content of some fields.
 */
export function createFieldList(resource, replacements = {}) {
  return createElement("dl", {}, ...Object.entries(resource).map(([name, value]) => createElement("div", { "data-key": name },
    createElement("dt", {}, name), createElement("dd", {}, replacements[name] ?? formatValue(value)))));
}
