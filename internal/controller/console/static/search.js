// The results of a search for a name, an IP address, a MAC, a device name or a label.

import { callApi } from "./api.js";
import { createElement, createLink, createNote, createResourceLink, createSection } from "./dom.js";
import { createTable, getTableState } from "./table.js";

/** @type {PageLoader} */
export async function loadSearch({ query, view }) {
  const text = query.get("query") ?? "";
  /** @type {SearchResults} */
  const results = await callApi(["search"], undefined, { query: text });
  return () => [
    createElement("h1", {}, `Search for ${text}`),
    createSection(`Results (${results.items.length})`, createTable(results.items, {
      Name: createResourceLink,
      Kind: (item) => item.kind.replace("_", " "),
      Tenant: (item) => item.tenant ? createLink("tenants", item.tenant) : "",
      "Matched by": (item) => item.match,
    }, "No name, IP address, MAC, device name or label matches.", getTableState(view, "Results")),
    results.truncated ? createNote("More resources match. Narrow the search.") : ""),
  ];
}
