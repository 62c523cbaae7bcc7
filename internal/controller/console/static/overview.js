// The overview page: replica health, enforcement latency and pending changes.

import { callApi, listItems } from "./api.js";
import { createLatencyChart } from "./chart.js";
import { createBadge, createElement, createLink, createNote, createSection, createStatistics } from "./dom.js";
import { formatDateTime, formatDuration, formatNumber, formatTime } from "./format.js";
import { createVersionLink } from "./history.js";
import { getLagSeverity } from "./hosts.js";
import { loadPart } from "./pending.js";
import { createTable } from "./table.js";

const MAX_PENDING_ROWS = 10;

/** @type {Record<string, Severity | undefined>} */
const SEVERITY_BY_ROLE = { leader: "info", follower: "ok", relay: "ok", unreachable: "error", storage_failed: "error" };

/** @type {PageLoader} */
export async function loadOverview({ view }) {
  /** @type {[ClusterStatus, PendingChangeList, LatencySample[], PartRenderer<AuthorityStatus>]} */
  const [status, pendingChanges, allSamples, renderAuthority] = await Promise.all([
    callApi(["status"]), callApi(["pending"]), listItems(["latency"]), loadPart(view, "authority", () => callApi(["authority"])),
  ]);
  const samples = allSamples.filter((sample) => sample.change_count > 0);
  const lastSample = samples.at(-1);
  const voters = status.replicas.filter((replica) => !replica.relay);
  const relays = status.replicas.filter((replica) => replica.relay);
  return () => [
    createElement("h1", {}, "Overview",
      status.quorum ? createBadge("ok", "quorum") : createBadge("error", "no quorum"),
      status.restore_held ? createBadge("warning", "restore not released") : ""),
    createStatistics([
      ["Version", formatNumber(status.version), `on ${status.replica}, feature level ${status.feature_level}`],
      ["Median enforcement", lastSample ? formatDuration(lastSample.p50_ms) : "–", describeSample(lastSample)],
      ["Connected hosts", `${formatNumber(status.connected_host_count)} / ${formatNumber(status.host_count)}`, `${formatNumber(status.pending_host_count)} with a pending change`],
      ["Tenants", formatNumber(status.tenant_count), `${formatNumber(status.network_count)} networks`],
      ["Ports", formatNumber(status.port_count), `${formatNumber(status.rule_count)} rules`],
    ]),
    createSection("Enforcement latency", createLatencyChart(samples),
      createNote("From the commit on this replica until the last affected switch acknowledges it. One sample per second.")),
    createTunnelSection(status),
    createElement("div", { class: "columns" }, createReplicaSection("Replicas", voters), createPendingSection(pendingChanges)),
    relays.length === 0 ? "" : createReplicaSection(`Relays (${relays.length})`, relays),
    createSection("Certificate authority", renderAuthority(createAuthorityStatus)),
  ];
}

/** @param {AuthorityStatus} status */
function createAuthorityStatus(status) {
  const hosts = (status.pending_hosts ?? []).slice(0, MAX_PENDING_ROWS);
  const replicas = status.pending_replicas ?? [];
  return createElement("div", {}, createTable(status.authorities, {
    Role: (authority) => authority.role,
    Subject: (authority) => authority.subject,
    Expires: (authority) => formatDateTime(authority.expires_at),
    "SHA-256": (authority) => createElement("span", { class: "wide" }, authority.sha256),
  }), status.phase === "steady" && hosts.length + replicas.length === 0 ? "" : createElement("p", { class: "links" },
    createBadge("warning", `rotation: ${status.phase}`), `Pending on ${formatNumber(replicas.length)} replicas and ${formatNumber(status.pending_host_count)} hosts`,
    ...replicas.map(({ name }) => createElement("span", {}, name)), ...hosts.map(({ name }) => createLink("hosts", name))));
}

/** @param {LatencySample} [sample] */
function describeSample(sample) {
  if (!sample) {
    return "no recent change";
  }
  const ageSeconds = Math.max(0, Math.round((Date.now() - Date.parse(sample.time)) / 1000));
  return `${formatNumber(sample.change_count)} changes at ${formatTime(new Date(sample.time))}, ${formatNumber(ageSeconds)} s ago`;
}

/**
 * @param {string} title
 * @param {ReplicaStatus[]} replicas
 */
function createReplicaSection(title, replicas) {
  return createSection(title, createTable(replicas, {
    Name: (replica) => replica.name,
    Role: (replica) => createBadge(SEVERITY_BY_ROLE[replica.role] ?? "warning", replica.role),
    Address: (replica) => replica.api_address,
    Version: (replica) => formatNumber(replica.version),
    Switches: (replica) => formatNumber(replica.switch_count),
    Build: (replica) => replica.software_version ?? "",
  }), ...replicas.filter((replica) => replica.detail).map((replica) => createNote(`${replica.name}: ${replica.detail}`)));
}

/** @param {ClusterStatus} status */
function createTunnelSection({ blocked_tunnels: tunnels = [], blocked_tunnel_count: count = 0 }) {
  return count === 0 ? "" : createSection(`Blocked tunnels (${formatNumber(count)})`, createTable(tunnels, {
    From: (tunnel) => createLink("hosts", tunnel.host),
    To: (tunnel) => createLink("hosts", tunnel.peer),
  }), createNote("Both hosts are connected, and no probe between them is answered. A firewall may drop the tunnel's UDP port."));
}

/** @param {PendingChangeList} changes */
function createPendingSection(changes) {
  const title = changes.local ? "Pending changes known to this replica" : "Oldest pending changes";
  const certainFirst = [...changes.items].sort((a, b) => Number(a.uncertain ?? false) - Number(b.uncertain ?? false));
  const omittedCount = changes.items.length - MAX_PENDING_ROWS;
  return createSection(title, createTable(certainFirst.slice(0, MAX_PENDING_ROWS), {
    Version: (change) => createElement("span", {}, createVersionLink(change.version), change.uncertain ? " (uncertain)" : ""),
    Age: (change) => createBadge(getLagSeverity(change.age_ms), formatDuration(change.age_ms)),
    "Pending on": (change) => createElement("span", { class: "links" },
      ...change.pending_hosts.map((name) => createLink("hosts", name)),
      change.pending_host_count > change.pending_hosts.length ? `and ${change.pending_host_count - change.pending_hosts.length} more` : ""),
  }, changes.local ? "Unknown: this replica has no quorum." : "Every change is enforced."),
  omittedCount > 0 ? createNote(`At least ${omittedCount} later changes are pending too. Hosts lists every host with a pending change.`) : "");
}
