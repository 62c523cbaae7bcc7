// The pages of all tenants, and of one tenant's networks, rules, ports and peerings.

import { callApi, listPage } from "./api.js";
import { createBadge, createElement, createField, createForm, createLink, createSection } from "./dom.js";
import { compareNames, formatAddresses, formatNumber } from "./format.js";
import { createHostLinks } from "./hosts.js";
import { createPublicIPSection, describeOutside } from "./outside.js";
import { createRoutingSections } from "./routes.js";
import { createFilteredSection, getTableState } from "./table.js";
import { getTraceLocation } from "./trace.js";

const KINDS_WITH_SECTION = ["networks", "peerings", "rules", "ports", "public_ips", "routes", "virtual_ips"];

/** A longer list is shown in pages, or keeps the order of the API. */
const MAX_SORTED_ROWS = 5000;

/** @param {string} after */
function getTenantsLocation(after) {
  return `#/tenants?${new URLSearchParams({ after })}`;
}

/**
 * Creates the controls of a list that has several pages.
 * @param {ViewState} view
 * @param {string | undefined} next
 */
function createPageSection(view, next) {
  const state = getTableState(view, "Page");
  const input = createElement("input", { name: "name", required: "", "aria-label": "Start of a name", value: state.filterText });
  input.addEventListener("input", () => state.filterText = input.value);
  // The page starts after a name that precedes every name with the given start.
  const form = createForm("Go", [createField("Start of a name", input)], ({ name }) => {
    const characters = [...name];
    const previous = (characters.pop()?.codePointAt(0) ?? 1) - 1;
    location.hash = getTenantsLocation(`${characters.join("")}${String.fromCodePoint(previous)}\u{10FFFF}`);
  });
  return createSection(`Pages of ${formatNumber(MAX_SORTED_ROWS)} tenants`, form, next ? createElement("a", { href: getTenantsLocation(next) }, "Next page") : "");
}

/** @param {PageRequest} request */
export async function renderTenants({ query, view }) {
  const after = query.get("after") ?? "";
  /** @type {{items: Tenant[], next?: string}} */
  const { items: tenants, next } = await listPage(["tenants"], { limit: String(MAX_SORTED_ROWS), ...after && { after } });
  const isPaged = Boolean(after || next);
  if (!isPaged) {
    tenants.sort((a, b) => b.port_count - a.port_count);
  }
  return [
    createElement("h1", {}, "Tenants"),
    isPaged ? createPageSection(view, next) : "",
    createFilteredSection(view, isPaged ? "Tenants of this page" : "Tenants by number of ports", tenants, {
      Name: (tenant) => createLink("tenants", tenant.name),
      Networks: (tenant) => formatNumber(tenant.network_count),
      Ports: (tenant) => formatNumber(tenant.port_count),
      Rules: (tenant) => formatNumber(tenant.rule_count),
      "Last changed in version": (tenant) => formatNumber(tenant.version),
    }),
  ];
}

/** @param {PageRequest} request */
export async function renderTenant({ identity, name, view }) {
  /** @type {Policy} */
  const policy = await callApi(["tenants", name, "policy"]);
  for (const resources of [policy.networks, policy.ports].filter((list) => list.length <= MAX_SORTED_ROWS)) {
    resources.sort((a, b) => compareNames(a.name, b.name));
  }
  /** @type {Columns<Port>} */
  const hostColumn = identity.tenant ? {} : { Host: createHostLinks };
  /** @type {Columns<Port>} */
  const outsideColumn = policy.public_ips?.length ? { Outside: describeOutside } : {};
  return [
    createElement("h1", {}, name, createBadge("neutral", `version ${formatNumber(policy.tenant.version)}`)),
    createElement("div", { class: "columns" },
      createFilteredSection(view, "Networks", policy.networks, {
        Name: (network) => network.name,
        CIDR: (network) => network.cidr,
        ID: (network) => String(network.id),
      }),
      createFilteredSection(view, "Peerings", policy.peerings, {
        A: (peering) => peering.a,
        B: (peering) => peering.b,
        State: (peering) => createBadge(peering.state === "active" ? "ok" : "warning", peering.state),
      })),
    createRuleSection(view, policy),
    createFilteredSection(view, "Ports", policy.ports, {
      Name: (port) => port.disabled ? `${port.name} (disabled)` : port.name,
      Network: (port) => port.network,
      IP: formatAddresses,
      ...outsideColumn,
      MAC: (port) => port.mac,
      Groups: (port) => port.groups?.join(", ") ?? "",
      ...hostColumn,
      "": (port) => createElement("a", { href: getTraceLocation({ tenant: name, port: port.name }) }, "Trace"),
    }),
    createPublicIPSection(view, policy.public_ips),
    ...createRoutingSections(view, policy),
    ...createOtherSections(view, policy),
  ];
}

/**
 * Lists all fields of each kind of resource that has no section of its own.
 * @param {PageRequest["view"]} view
 * @param {Policy} policy
 */
function createOtherSections(view, policy) {
  return Object.entries(policy)
    .filter(([key, value]) => Array.isArray(value) && value.length > 0 && !KINDS_WITH_SECTION.includes(key))
    .map(([key, /** @type {Record<string, unknown>[]} */ resources]) => {
      /** @type {Columns<Record<string, unknown>>} */
      const columns = {};
      for (const field of new Set(/** @type {object[]} */ (resources).flatMap(Object.keys))) {
        columns[field] = ({ [field]: value = "" }) => typeof value === "string" ? value : JSON.stringify(value);
      }
      return createFilteredSection(view, key, resources, columns);
    });
}

/**
 * Lists the rules of each network and direction in the order of evaluation.
 * @param {ViewState} view
 * @param {Policy} policy
 */
function createRuleSection(view, policy) {
  const { rules } = policy;
  const describeRemoteNetwork = createNetworkFormatter(policy);
  rules.sort((a, b) => compareNames(a.network, b.network) || compareNames(b.direction, a.direction) || b.priority - a.priority);
  return createFilteredSection(view, "Rules", rules, {
    Name: (rule) => rule.name,
    Network: (rule) => rule.network,
    Direction: (rule) => rule.direction,
    Priority: (rule) => String(rule.priority),
    Action: (rule) => createBadge(rule.action === "allow" ? "ok" : "error", rule.action),
    Target: (rule) => rule.target_group ? `group ${rule.target_group}` : "all ports",
    Remote: (rule) => describeRemote(rule, describeRemoteNetwork(rule)),
    Protocol: describeProtocol,
  });
}

/**
 * Returns a function that names a rule's remote network. It is unreachable unless it is the rule's network or an active peer of that.
 * @param {Policy} policy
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
