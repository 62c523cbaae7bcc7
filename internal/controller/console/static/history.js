// The list of changes, and one version with the old and new values of its resources.

import { callApi, listPage } from "./api.js";
import { createBadge, createElement, createField, createForm, createLink, createNote, createResourceLink, createSection, getAddress } from "./dom.js";
import { formatValue } from "./fields.js";
import { formatDateTime, formatNumber } from "./format.js";
import { loadPart } from "./pending.js";
import { createTable, getTableState } from "./table.js";

const ENTRIES_PER_PAGE = 50;
const MAX_LISTED_OPERATIONS = 3;

/**
 * @param {number} version
 * @param {string} [tenant] Limits the page to the changes of that tenant.
 */
export function createVersionLink(version, tenant) {
  return createElement("a", { href: getAddress(["history", String(version)], { tenant }) }, formatNumber(version));
}

/** @param {HistoryEntry} entry */
function describeOperations({ operations, operation_count: count }) {
  const texts = operations.slice(0, MAX_LISTED_OPERATIONS).map(({ type, tenant, name }) =>
    `${type} ${[!type.startsWith("peering_") && tenant, name].filter(Boolean).join("/")}`);
  return texts.join(", ") + (count > texts.length ? ` and ${formatNumber(count - texts.length)} more` : "");
}

/** @type {PageLoader} */
export async function loadHistory({ identity, query }) {
  const tenant = query.get("tenant") ?? "";
  const before = query.get("before") ?? String(Number.MAX_SAFE_INTEGER);
  /** @type {{items: HistoryEntry[], next?: string}} */
  const { items, next } = await listPage(["history"], { before, limit: String(ENTRIES_PER_PAGE), ...tenant && { tenant } });
  return () => [
    createElement("h1", {}, tenant ? `History of ${tenant}` : "History"),
    identity.tenant ? "" : createSection("Filter", createForm("Show", [
      createField("Tenant (empty for all)", createElement("input", { name: "tenant", value: tenant })),
    ], (values) => location.hash = getAddress(["history"], values))),
    createSection(query.has("before") ? `Changes before version ${formatNumber(Number(before))}` : "Latest changes", createTable(items, {
      Version: (entry) => createVersionLink(entry.version, tenant),
      Time: (entry) => formatDateTime(entry.time),
      Token: (entry) => entry.actor,
      Operations: (entry) => createElement("span", { class: "wide" }, describeOperations(entry)),
    }), next ? createElement("a", { href: getAddress(["history"], { tenant, before: next }) }, "Older changes") : ""),
  ];
}

/** @type {PageLoader} */
export async function loadVersion({ name, query, view }) {
  const tenant = query.get("tenant") ?? "";
  const after = query.get("after") ?? "";
  /** @type {[Version, PartRenderer<Enforcement>]} */
  const [version, renderEnforcement] = await Promise.all([
    callApi(["versions", name], undefined, { ...tenant && { tenant }, ...after && { after } }),
    loadPart(view, "enforcement", () => callApi(["versions", name, "enforcement"])),
  ]);
  return () => [
    createElement("h1", {}, `Version ${formatNumber(version.version)}`),
    createNote(`${formatDateTime(version.time)} by ${version.actor}: ${describeOperations(version)}`),
    createSection("Enforcement", renderEnforcement((enforcement) => createEnforcementTable(view, enforcement))),
    createSection(`Changed resources (${formatNumber(version.changes.length)})`, createTable(version.changes, {
      Resource: (change) => change.after ? createResourceLink(change) : change.name,
      Kind: (change) => change.kind.replace("_", " "),
      Tenant: (change) => change.tenant ? createLink("tenants", change.tenant) : "",
      Change: ({ before, after }) => !before ? createBadge("ok", "created") : after ? createBadge("info", "updated") : createBadge("error", "deleted"),
      Difference: createDifference,
    }, "The version changed no resource that this token may read.", getTableState(view, "Changes")),
    version.next ? createElement("a", { href: getAddress(["history", name], { tenant, after: version.next }) }, "Further changes") : ""),
  ];
}

/**
 * @param {ViewState} view
 * @param {Enforcement} enforcement
 */
function createEnforcementTable(view, enforcement) {
  if (enforcement.enforced) {
    return createBadge("ok", "enforced on every affected switch");
  }
  return createTable(enforcement.pending, {
    "Pending on": ({ host }) => host ? createLink("hosts", host) : "a switch",
    Reason: (pending) => createBadge("warning", pending.reason),
  }, "Unknown.", getTableState(view, "Pending"));
}

/** @param {ResourceChange} change */
function createDifference({ before, after }) {
  const names = [...new Set([...Object.keys(before ?? {}), ...Object.keys(after ?? {})])]
    .filter((name) => !["name", "id", "version"].includes(name) && JSON.stringify(before?.[name]) !== JSON.stringify(after?.[name]));
  return createElement("div", { class: "difference" }, ...names.flatMap((name) => [
    before?.[name] === undefined ? "" : createElement("del", {}, `− ${name}: ${formatValue(before[name])}`),
    after?.[name] === undefined ? "" : createElement("ins", {}, `+ ${name}: ${formatValue(after[name])}`),
  ]));
}
