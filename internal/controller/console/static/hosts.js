// The pages of all hosts by rack, and of one host.

import { callApi, listItems } from "./api.js";
import { createBadge, createElement, createLegend, createLink, createNote, createResourceLink, createSection, createStatistics, getAddress } from "./dom.js";
import { createFieldList } from "./fields.js";
import { compareNames, formatAddresses, formatDuration, formatNumber } from "./format.js";
import { loadPart } from "./pending.js";
import { createFilteredSection, createTable, getTableState } from "./table.js";

/** Beyond this many hosts, a square stands for a rack. */
const MAX_HOST_SQUARES = 5000;
const SLOW_LAG_MS = 100;
/** The time within which a revocation must reach every reachable switch. */
const OVERDUE_LAG_MS = 2000;

/** @type {[Severity, string][]} */
const HOST_STATES = [
  ["ok", "current"],
  ["info", "applying"],
  ["warning", `pending over ${formatDuration(SLOW_LAG_MS)}`],
  ["error", `fenced, or pending over ${formatDuration(OVERDUE_LAG_MS)}`],
  ["neutral", "disconnected, nothing pending"],
];

/**
 * @param {number} lagMilliseconds The age of a pending change.
 * @returns {Severity}
 */
export function getLagSeverity(lagMilliseconds) {
  if (lagMilliseconds > OVERDUE_LAG_MS) {
    return "error";
  }
  return lagMilliseconds > SLOW_LAG_MS ? "warning" : "info";
}

/**
 * @param {HostStatus} host
 * @returns {Severity}
 */
function getHostSeverity(host) {
  if (host.fenced) {
    return "error";
  }
  if (host.pending_version) {
    return getLagSeverity(host.pending_ms ?? 0);
  }
  return host.connected ? "ok" : "neutral";
}

/** @param {HostStatus} host */
function describeHost(host) {
  const prefix = (host.fenced ? "fenced, " : "") + (host.draining ? "draining, " : "");
  if (host.pending_version) {
    return `${prefix}${host.reason}, pending for ${formatDuration(host.pending_ms ?? 0)}`;
  }
  return prefix + (host.connected ? "current" : "disconnected");
}

/** @param {HostStatus} host */
export function createHostBadge(host) {
  return createBadge(getHostSeverity(host), describeHost(host));
}

/** @param {Port} port */
export function createHostLinks(port) {
  if (!port.host) {
    return "unbound";
  }
  const migrationTarget = port.migration_host ? [" → ", createLink("hosts", port.migration_host)] : [];
  return createElement("span", {}, createLink("hosts", port.host), ...migrationTarget);
}

/** @type {PageLoader} */
export async function loadHosts({ query, view }) {
  /** @type {HostStatus[]} */
  const allHosts = await listItems(["hosts"]);
  const rack = query.get("rack");
  const hosts = rack === null ? allHosts : allHosts.filter((host) => getRackName(host) === rack);
  const lagging = hosts.filter((host) => host.fenced || host.draining || !host.connected || (host.pending_ms ?? 0) > SLOW_LAG_MS)
    .sort((a, b) => (b.pending_ms ?? 0) - (a.pending_ms ?? 0));
  return () => [
    createElement("h1", {}, rack === null ? "Hosts" : `Hosts of ${rack}`),
    createSection(`${formatNumber(hosts.length)} hosts by rack`,
      createLegend(HOST_STATES.map(([severity, label]) =>
        [severity, `${formatNumber(hosts.filter((host) => getHostSeverity(host) === severity).length)} ${label}`])),
      hosts.length > MAX_HOST_SQUARES && rack === null ? createRackSummary(hosts) : createRacks(hosts)),
    createSection("Lagging, disconnected, fenced or draining", createTable(lagging, {
      Host: (host) => createLink("hosts", host.name),
      Rack: (host) => host.rack ?? "",
      State: createHostBadge,
      "Applied version": (host) => formatNumber(host.applied_version),
      "Oldest pending version": (host) => host.pending_version ? formatNumber(host.pending_version) : "",
      Ports: (host) => formatNumber(host.port_count),
    }, "None.", getTableState(view, "Lagging"))),
  ];
}

/** @param {HostStatus} host */
function getRackName(host) {
  return host.rack ?? "no rack";
}

/**
 * Shows each rack in the colour of its worst host, with a link to its hosts.
 * @param {HostStatus[]} hosts
 */
function createRackSummary(hosts) {
  /** @type {Severity[]} */
  const severities = ["ok", "info", "neutral", "warning", "error"];
  /** @type {Map<string, {hostCount: number, severityIndex: number}>} */
  const summaries = new Map();
  for (const host of hosts) {
    const { hostCount, severityIndex } = summaries.get(getRackName(host)) ?? { hostCount: 0, severityIndex: 0 };
    summaries.set(getRackName(host), { hostCount: hostCount + 1, severityIndex: Math.max(severityIndex, severities.indexOf(getHostSeverity(host))) });
  }
  const squares = [...summaries].sort(([a], [b]) => compareNames(a, b)).map(([rack, { hostCount, severityIndex }]) => createElement("a", {
    href: `#/hosts?${new URLSearchParams({ rack })}`, class: `host ${severities[severityIndex]}`, title: `${rack}: ${formatNumber(hostCount)} hosts`,
  }));
  return createElement("div", { class: "rack summary" },
    createNote("Each square is a rack, in the colour of its worst host."), createElement("div", {}, ...squares));
}

/** @param {HostStatus[]} hosts */
function createRacks(hosts) {
  /** @type {Map<string, HTMLElement>} */
  const gridByRack = new Map();
  for (const host of hosts) {
    const rack = getRackName(host);
    const grid = gridByRack.get(rack) ?? createElement("div");
    gridByRack.set(rack, grid);
    const attributes = { class: `host ${getHostSeverity(host)}`, title: `${host.name}: ${describeHost(host)}` };
    grid.append(createElement("a", { href: getAddress(["hosts", host.name]), ...attributes }));
  }
  const racks = [...gridByRack].sort(([a], [b]) => compareNames(a, b));
  return createElement("div", { class: "racks" }, ...racks.map(([rack, grid]) =>
    createElement("div", { class: "rack" }, createElement("h3", {}, rack), grid)));
}

/** @type {PageLoader} */
export async function loadHost({ name, view }) {
  /** @type {[HostStatus, PartRenderer<HostCounters>]} */
  const [host, renderCounters] = await Promise.all([callApi(["hosts", name]), loadPart(view, "counters", () => callApi(["hosts", name, "counters"]))]);
  /** @type {HostPort[]} */
  const ports = host.reason === "unregistered" ? [] : await listItems(["hosts", name, "ports"]);
  return () => [
    createElement("h1", {}, name, createHostBadge(host), host.gateway ? createBadge("info", "gateway") : "",
      host.unreachable_peers ? createBadge("error", `no tunnel to ${host.unreachable_peers.join(", ")}`) : ""),
    createStatistics([
      ["Applied version", formatNumber(host.applied_version), host.detail ?? ""],
      ["Replica", host.replica ?? "none", host.software_version ? `switch build ${host.software_version}` : ""],
      ["Tunnel address", host.tunnel_address, host.rack ?? ""],
    ]),
    createFilteredSection(view, "Ports", ports, {
      Name: (port) => createResourceLink({ kind: "port", tenant: port.tenant, name: port.name }),
      Tenant: (port) => createLink("tenants", port.tenant),
      Network: (port) => port.network,
      IP: formatAddresses,
      Host: createHostLinks,
    }),
    createElement("div", { class: "columns" },
      createSection("Counters", renderCounters(({ counters }) => createCounterTable(counters))),
      createSection("Drops", renderCounters(({ drops }) => createCounterTable(drops)))),
    createSection("Fields", createFieldList(host)),
  ];
}

/** @param {Record<string, number>} values */
function createCounterTable(values) {
  return createTable(Object.keys(values).sort(), { Name: (name) => name, Count: (name) => formatNumber(values[name]) });
}
