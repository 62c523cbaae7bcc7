// The columns of a tenant's ports, and the page that names what stops one port's traffic.

import { callApi } from "./api.js";
import { createBadge, createElement, createLink, createNote, createResourceLink, createSection, createStatistics, getAddress } from "./dom.js";
import { createFieldList, getFieldColumns } from "./fields.js";
import { formatAddresses, formatBytes, formatNumber } from "./format.js";
import { createVersionLink } from "./history.js";
import { createHostLinks } from "./hosts.js";
import { describeOutside } from "./outside.js";
import { loadPart } from "./pending.js";
import { createTable } from "./table.js";
import { createUsageStatistics } from "./usage.js";

const STATE_FIELDS = /** @type {const} */ (["disabled", "suspended", "tenant_suspended"]);

/** @param {Port} port */
function createStateBadges(port) {
  return STATE_FIELDS.filter((field) => port[field]).map((field) => createBadge(field === "disabled" ? "warning" : "error", field.replace("_", " ")));
}

/**
 * @param {string} tenant
 * @param {Port} port
 */
function createTraceLink(tenant, port) {
  return createElement("a", { href: getAddress(["trace"], { tenant, port: port.name }) }, "Trace");
}

/**
 * @param {Identity} identity
 * @param {string} tenant
 * @param {Port[]} ports
 * @returns {Columns<Port>}
 */
export function getPortColumns(identity, tenant, ports) {
  return {
    Name: (port) => createElement("span", { class: "links" }, createResourceLink({ kind: "port", tenant, name: port.name }), ...createStateBadges(port)),
    Network: (port) => port.network,
    IP: formatAddresses,
    ...ports.some((port) => port.outside) && { Outside: describeOutside },
    MAC: (port) => port.mac,
    Groups: (port) => port.groups?.join(", ") ?? "",
    ...!identity.tenant && { Host: createHostLinks },
    ...getFieldColumns(ports, ["name", "network", "ip", "additional_ips", "outside", "mac", "groups", "host", "migration_host", ...STATE_FIELDS]),
    "": (port) => createTraceLink(tenant, port),
  };
}

/** @type {PageLoader} */
export async function loadPort({ name: tenant, partName, view }) {
  const path = ["tenants", tenant, "ports", partName];
  /** @type {[Port, PartRenderer<PortStatus>, PartRenderer<Usage>]} */
  const [port, renderStatus, renderUsage] = await Promise.all([
    callApi(path), loadPart(view, "status", () => callApi([...path, "status"])), loadPart(view, "usage", () => callApi([...path, "usage"])),
  ]);
  return () => [
    createElement("h1", {}, createLink("tenants", tenant), createElement("span", {}, "/"), port.name, ...createStateBadges(port),
      createElement("span", { class: "tabs" }, createTraceLink(tenant, port))),
    createSection("Problems", renderStatus(({ problems }) => problems.length === 0 ? createBadge("ok", "no problem is known") : createTable(problems, {
      Reason: (problem) => createBadge("error", problem.reason),
      Detail: (problem) => createElement("span", { class: "wide" }, problem.detail),
    }))),
    createElement("div", { class: "columns" },
      createSection("On its switch", renderStatus(createSwitchStatus)),
      createSection("Configuration", createFieldList({ device: `fp${port.id.toString(16)}`, ...port }, {
        network: createResourceLink({ kind: "network", tenant, name: port.network }),
        host: createHostLinks(port),
        version: createVersionLink(port.version, tenant),
      }))),
    renderUsage(createUsageStatistics),
  ];
}

/** @param {PortStatus} status */
function createSwitchStatus(status) {
  if (status.has_device === null) {
    return createNote("Unknown: the switch does not answer.");
  }
  return createElement("div", {},
    createStatistics([
      ["Guest", status.has_guest ? "attached" : "none", status.has_device ? "the device exists" : "there is no device"],
      ["Sent", formatBytes(status.sent_bytes), ""],
      ["Received", formatBytes(status.received_bytes), ""],
    ]),
    createTable(Object.keys(status.drops).sort(), {
      "Drop reason": (reason) => reason, Packets: (reason) => formatNumber(status.drops[reason]),
    }, "No packet was dropped."),
    createNote("The counts start when the switch starts, or when the port arrives on its host."),
    status.unlogged_packet_count ? createNote(`The flow log lacks ${formatNumber(status.unlogged_packet_count)} packets.`) : "");
}
