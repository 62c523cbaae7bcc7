// A tenant's rules, and the page of one network with the packets that each of its rules has decided.

import { callApi, listItems } from "./api.js";
import { createBadge, createElement, createLink, createNote, createResourceLink, createSection } from "./dom.js";
import { createFieldList, getFieldColumns } from "./fields.js";
import { compareNames, formatBytes, formatDateTime, formatNumber } from "./format.js";
import { createVersionLink } from "./history.js";
import { loadPart } from "./pending.js";
import { createFilteredSection } from "./table.js";

const DESCRIBED_FIELDS = [
  "name", "network", "direction", "priority", "action", "target_group", "remote_cidr", "remote_group", "remote_network",
  "protocol", "port_min", "port_max", "icmp_type", "icmp_code",
];

/**
 * Puts the rules of each network and direction in the order of evaluation.
 * @param {Rule[]} rules
 */
export function sortRules(rules) {
  rules.sort((a, b) => compareNames(a.network, b.network) || compareNames(b.direction, a.direction) || b.priority - a.priority);
}

/**
 * @param {string} tenant
 * @param {RuleContext} policy
 * @returns {Columns<Rule>}
 */
export function getRuleColumns(tenant, policy) {
  const describeRemoteNetwork = createNetworkFormatter(policy);
  return {
    Name: (rule) => rule.name,
    Network: (rule) => createResourceLink({ kind: "network", tenant, name: rule.network }),
    Direction: (rule) => rule.direction,
    Priority: (rule) => String(rule.priority),
    Action: (rule) => createBadge(rule.action === "allow" ? "ok" : "error", rule.action),
    Target: (rule) => rule.target_group ? `group ${rule.target_group}` : "all ports",
    Remote: (rule) => describeRemote(rule, describeRemoteNetwork(rule)),
    Protocol: describeProtocol,
    ...getFieldColumns(policy.rules, DESCRIBED_FIELDS),
  };
}

/** @type {PageLoader} */
export async function loadNetwork({ name: tenant, partName, view }) {
  const path = ["tenants", tenant];
  /** @type {[Network, Network[], Peering[], Rule[], PartRenderer<NetworkRuleHits>]} */
  const [network, networks, peerings, rules, renderHits] = await Promise.all([
    callApi([...path, "networks", partName]), listItems([...path, "networks"]), listItems([...path, "peerings"]),
    listItems([...path, "rules"], { network: partName }), loadPart(view, "hits", () => callApi([...path, "networks", partName, "rule-hits"])),
  ]);
  sortRules(rules);
  const columns = getRuleColumns(tenant, { networks, peerings, rules });
  delete columns.Network;
  return () => {
    /** @type {Columns<Rule>} */
    let hitColumns = {};
    const summary = renderHits((hits) => {
      hitColumns = getHitColumns(hits);
      return createHitSummary(hits);
    });
    return [
      createElement("h1", {}, createLink("tenants", tenant), createElement("span", {}, "/"), network.name),
      createFilteredSection(view, "Rules", rules, { ...columns, ...hitColumns }, summary),
      createSection("Configuration", createFieldList(network, { version: createVersionLink(network.version, tenant) })),
    ];
  };
}

/**
 * @param {NetworkRuleHits} hits
 * @returns {Columns<Rule>}
 */
function getHitColumns(hits) {
  const hitsByName = new Map(hits.items.map((item) => [item.rule, item]));
  return {
    Packets: ({ name }) => formatNumber(hitsByName.get(name)?.packet_count ?? 0),
    Bytes: ({ name }) => formatBytes(hitsByName.get(name)?.byte_count ?? 0),
    "Last hit": ({ name }) => formatDateTime(hitsByName.get(name)?.last_hit_time),
  };
}

/** @param {NetworkRuleHits} hits */
function createHitSummary({ default_denials: denials, complete, unanswered_hosts: hosts = [], time }) {
  const lastDenial = denials.last_hit_time ? `, the last at ${formatDateTime(denials.last_hit_time)}` : "";
  return createElement("div", {},
    createNote(`No ingress rule matched ${formatNumber(denials.packet_count)} packets, which were dropped${lastDenial}.`),
    createNote(`Counted at ${formatDateTime(time)}, since each switch started.`),
    complete ? "" : createElement("p", { class: "links" }, createBadge("warning", "some switches did not answer"),
      ...hosts.map((name) => createLink("hosts", name))));
}

/**
 * Returns a function that names a rule's remote network. It is unreachable unless it is the rule's network or an active peer of that.
 * @param {RuleContext} policy
 * @returns {(rule: Rule) => string}
 */
function createNetworkFormatter(policy) {
  const peerings = policy.peerings.filter((peering) => peering.state === "active");
  const peeredIds = new Set(peerings.flatMap((peering) => [`${peering.a_id} ${peering.b_id}`, `${peering.b_id} ${peering.a_id}`]));
  const sides = peerings.flatMap((peering) => [{ id: peering.a_id, name: peering.a }, { id: peering.b_id, name: peering.b }]);
  const namesById = new Map([...sides, ...policy.networks].map(({ id, name }) => [id, name]));
  const idsByName = new Map(policy.networks.map(({ id, name }) => [name, id]));
  return ({ network, remote_network: remoteId }) => {
    const networkId = idsByName.get(network);
    const isReachable = remoteId === networkId || peeredIds.has(`${networkId} ${remoteId}`);
    return remoteId ? `${isReachable ? "" : "unreachable "}network ${namesById.get(remoteId) ?? remoteId}` : "";
  };
}

/**
 * @param {Rule} rule
 * @param {string} remoteNetwork
 */
function describeRemote(rule, remoteNetwork) {
  const parts = [rule.remote_cidr, rule.remote_group && `group ${rule.remote_group}`, remoteNetwork];
  return parts.filter(Boolean).join(" in ") || "any";
}

/** @param {Rule} rule */
function describeProtocol({ protocol = "any", port_min: min = 0, port_max: max = 65535, icmp_type: type, icmp_code: code }) {
  if (type !== undefined) {
    return code === undefined ? `${protocol} type ${type}` : `${protocol} type ${type} code ${code}`;
  }
  if (min === 0 && max === 65535) {
    return protocol;
  }
  return min === max ? `${protocol} ${min}` : `${protocol} ${min}–${max}`;
}
