// The pages of all tenants, and of one tenant's networks, rules, ports and peerings.

import { callApi, listItems } from "./api.js";
import { createBadge, createElement, createFilteredSection, createLink } from "./dom.js";
import { compareNames, formatNumber } from "./format.js";
import { getTraceLocation } from "./trace.js";

export async function renderTenants() {
  /** @type {Tenant[]} */
  const tenants = await listItems(["tenants"]);
  return [
    createElement("h1", {}, "Tenants"),
    createFilteredSection("Tenants by number of ports", tenants.sort((a, b) => b.port_count - a.port_count), {
      Name: (tenant) => createLink("tenants", tenant.name),
      Networks: (tenant) => formatNumber(tenant.network_count),
      Ports: (tenant) => formatNumber(tenant.port_count),
      Rules: (tenant) => formatNumber(tenant.rule_count),
      "Last changed in version": (tenant) => formatNumber(tenant.version),
    }),
  ];
}

/** @param {PageRequest} request */
export async function renderTenant({ identity, name }) {
  /** @type {Policy} */
  const policy = await callApi(["tenants", name, "policy"]);
  for (const resources of [policy.networks, policy.ports]) {
    resources.sort((a, b) => compareNames(a.name, b.name));
  }
  /** @type {Columns<Port>} */
  const hostColumn = identity.tenant ? {} : { Host: (port) => port.host ? createLink("hosts", port.host) : "unbound" };
  return [
    createElement("h1", {}, name, createBadge("neutral", `version ${formatNumber(policy.tenant.version)}`)),
    createElement("div", { class: "columns" },
      createFilteredSection("Networks", policy.networks, {
        Name: (network) => network.name,
        CIDR: (network) => network.cidr,
        ID: (network) => String(network.id),
      }),
      createFilteredSection("Peerings", policy.peerings, {
        A: (peering) => peering.a,
        B: (peering) => peering.b,
        State: (peering) => createBadge(peering.state === "active" ? "ok" : "warning", peering.state),
      })),
    createRuleSection(policy.rules),
    createFilteredSection("Ports", policy.ports, {
      Name: (port) => port.disabled ? `${port.name} (disabled)` : port.name,
      Network: (port) => port.network,
      IP: (port) => port.ip,
      MAC: (port) => port.mac,
      Groups: (port) => port.groups?.join(", ") ?? "",
      ...hostColumn,
      "": (port) => createElement("a", { href: getTraceLocation({ tenant: name, port: port.name }) }, "Trace"),
    }),
  ];
}

/**
 * Lists the rules of each network and direction in the order of evaluation.
 * @param {Rule[]} rules
 */
function createRuleSection(rules) {
  rules.sort((a, b) => compareNames(a.network, b.network) || compareNames(b.direction, a.direction) || b.priority - a.priority);
  return createFilteredSection("Rules", rules, {
    Name: (rule) => rule.name,
    Network: (rule) => rule.network,
    Direction: (rule) => rule.direction,
    Priority: (rule) => String(rule.priority),
    Action: (rule) => createBadge(rule.action === "allow" ? "ok" : "error", rule.action),
    Target: (rule) => rule.target_group ? `group ${rule.target_group}` : "all ports",
    Remote: describeRemote,
    Protocol: describeProtocol,
  });
}

/** @param {Rule} rule */
function describeRemote(rule) {
  const parts = [rule.remote_cidr, rule.remote_group && `group ${rule.remote_group}`, rule.remote_network && `network ${rule.remote_network}`];
  return parts.filter(Boolean).join(" in ") || "any";
}

/** @param {Rule} rule */
function describeProtocol({ protocol = "any", port_min: min = 0, port_max: max = 65535 }) {
  if (min === 0 && max === 65535) {
    return protocol;
  }
  return min === max ? `${protocol} ${min}` : `${protocol} ${min}–${max}`;
}
