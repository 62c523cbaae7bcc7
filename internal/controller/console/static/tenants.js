// The list of all tenants.

import { listPage } from "./api.js";
import { createBadge, createElement, createField, createForm, createLink, createSection } from "./dom.js";
import { formatNumber } from "./format.js";
import { createVersionLink } from "./history.js";
import { createFilteredSection } from "./table.js";

/** A longer list is shown in pages. */
const MAX_SORTED_ROWS = 5000;

/** @param {string} after */
function getTenantsLocation(after) {
  return `#/tenants?${new URLSearchParams({ after })}`;
}

/**
 * Creates the controls of a list that has several pages.
 * @param {string | undefined} next
 */
function createPageSection(next) {
  const input = createElement("input", { name: "name", required: "", "aria-label": "Start of a name" });
  // The page starts after a name that precedes every name with the given start.
  const form = createForm("Go", [createField("Start of a name", input)], ({ name }) => {
    const characters = [...name];
    const previous = (characters.pop()?.codePointAt(0) ?? 1) - 1;
    location.hash = getTenantsLocation(`${characters.join("")}${String.fromCodePoint(previous)}\u{10FFFF}`);
  });
  return createSection(`Pages of ${formatNumber(MAX_SORTED_ROWS)} tenants`, form, next ? createElement("a", { href: getTenantsLocation(next) }, "Next page") : "");
}

/** @type {PageLoader} */
export async function loadTenants({ query, view }) {
  const after = query.get("after") ?? "";
  /** @type {{items: Tenant[], next?: string}} */
  const { items: tenants, next } = await listPage(["tenants"], { limit: String(MAX_SORTED_ROWS), ...after && { after } });
  const isPaged = Boolean(after || next);
  if (!isPaged) {
    tenants.sort((a, b) => b.port_count - a.port_count);
  }
  return () => [
    createElement("h1", {}, "Tenants"),
    isPaged ? createPageSection(next) : "",
    createFilteredSection(view, isPaged ? "Tenants of this page" : "Tenants by number of ports", tenants, {
      Name: (tenant) => createLink("tenants", tenant.name),
      Networks: (tenant) => formatNumber(tenant.network_count),
      Ports: (tenant) => formatNumber(tenant.port_count),
      Rules: (tenant) => formatNumber(tenant.rule_count),
      "Last changed in version": (tenant) => createVersionLink(tenant.version, tenant.name),
      "": (tenant) => tenant.suspended ? createBadge("error", "suspended") : "",
    }),
  ];
}
