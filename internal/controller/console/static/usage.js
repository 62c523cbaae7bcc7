// The billable bytes of all tenants, and of one tenant over time and by port.

import { callApi, listPage } from "./api.js";
import { createUsageChart } from "./chart.js";
import { createElement, createLink, createNote, createResourceLink, createSection, createStatistics, createTenantHeading, getAddress } from "./dom.js";
import { formatBytes, formatDuration, formatNumber } from "./format.js";
import { createFilteredSection } from "./table.js";

/** @type {UsageSeries[]} */
const SERIES = [
  { field: "internal_sent_bytes", label: "Internal, sent", severity: "info" },
  { field: "outside_sent_bytes", label: "Outside, sent", severity: "warning" },
  { field: "outside_received_bytes", label: "Outside, received", severity: "ok" },
];

const RANGES = { minute: "Last hour", hour: "Last 2 days", day: "Last 2 months" };

/** @param {number} byteCount */
function createByteCount(byteCount) {
  return createElement("span", { title: `${formatNumber(byteCount)} bytes` }, formatBytes(byteCount));
}

/** @param {Usage} usage */
export function createUsageStatistics(usage) {
  const note = `since its creation; collected every ${formatDuration(usage.collection_interval_ms ?? 0)}`;
  return createStatistics(SERIES.map(({ field, label }) => [label, createByteCount(usage[field]), note]));
}

/** @param {Usage} usage */
function getTotal(usage) {
  return SERIES.reduce((total, { field }) => total + usage[field], 0);
}

/**
 * Loads the page of path that the address selects, and returns a function that lists it by descending total.
 * @param {PageRequest} request
 * @param {string[]} path
 * @param {string} title
 * @param {(name: string) => Content} createNameLink
 */
async function loadUsageList({ query, view }, path, title, createNameLink) {
  const after = query.get("after");
  /** @type {{items: Usage[], next?: string}} */
  const { items, next } = await listPage(path, after ? { after } : undefined);
  items.sort((a, b) => getTotal(b) - getTotal(a));
  const nextAddress = `${location.hash.split("?")[0]}?${new URLSearchParams({ ...Object.fromEntries(query), after: next ?? "" })}`;
  return () => createFilteredSection(view, after || next ? `${title}, of one page by id` : title, items, {
    Name: (usage) => usage.name ? createNameLink(usage.name) : `deleted, id ${usage.id}`,
    ...Object.fromEntries(SERIES.map(({ field, label }) => [label, (/** @type {Usage} */ usage) => createByteCount(usage[field])])),
  }, next ? createElement("a", { href: nextAddress }, "Next page") : "");
}

/** @type {PageLoader} */
export async function loadAllUsage(request) {
  const renderList = await loadUsageList(request, ["usage", "tenants"], "Tenants with traffic", (name) => createLink("tenants", name, "usage"));
  return () => [createElement("h1", {}, "Usage"), renderList()];
}

/** @type {PageLoader} */
export async function loadTenantUsage(request) {
  const { name: tenant, query } = request;
  const interval = query.get("interval") ?? "minute";
  /** @type {[Usage, {items: UsageSample[]}, () => Content]} */
  const [usage, samples, renderPorts] = await Promise.all([
    callApi(["tenants", tenant, "usage"]),
    listPage(["tenants", tenant, "usage", "samples"], { interval }),
    loadUsageList(request, ["tenants", tenant, "usage", "ports"], "Ports with traffic", (name) => createResourceLink({ kind: "port", tenant, name })),
  ]);
  return () => [
    createTenantHeading(tenant, "usage"),
    createUsageStatistics(usage),
    createSection(`Bytes per ${interval}`,
      createElement("div", { class: "ranges" }, ...Object.entries(RANGES).map(([name, label]) => createElement("a", {
        href: getAddress(["tenants", tenant, "usage"], { interval: name }), "aria-current": String(name === interval),
      }, label))),
      createUsageChart(samples.items, SERIES), createNote("Bytes appear in the interval in which this replica received them.")),
    renderPorts(),
  ];
}
