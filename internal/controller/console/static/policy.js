// The page of one tenant's resources.

import { callApi, listItems, listPage } from "./api.js";
import { createBadge, createElement, createNote, createResourceLink, createSection, createTenantHeading, getAddress } from "./dom.js";
import { createFieldList, getFieldColumns } from "./fields.js";
import { compareNames, formatNumber } from "./format.js";
import { createPublicIPSection } from "./outside.js";
import { getPortColumns } from "./ports.js";
import { createRoutingSections } from "./routes.js";
import { getRuleColumns, sortRules } from "./rules.js";
import { createFilteredSection } from "./table.js";

const KINDS_WITH_SECTION = ["networks", "peerings", "rules", "ports", "public_ips", "routes", "virtual_ips"];

/** A tenant with more ports gets them in pages of this size. */
const PORTS_PER_PAGE = 2000;

/**
 * Reads a policy whose ports are one page. Unlike a whole policy, its lists may be of different versions.
 * @param {Tenant} tenant
 * @param {string} after
 * @returns {Promise<{policy: Policy, next?: string}>}
 */
async function loadPagedPolicy(tenant, after) {
  const kinds = KINDS_WITH_SECTION.filter((kind) => kind !== "ports");
  const [{ items: ports, next }, ...lists] = await Promise.all([
    listPage(["tenants", tenant.name, "ports"], { limit: String(PORTS_PER_PAGE), ...after && { after } }),
    ...kinds.map((kind) => listItems(["tenants", tenant.name, kind.replace("_", "-")])),
  ]);
  return { policy: /** @type {Policy} */ ({ tenant, ports, ...Object.fromEntries(kinds.map((kind, index) => [kind, lists[index]])) }), next };
}

/** @type {PageLoader} */
export async function loadPolicy({ identity, name, query, view }) {
  /** @type {Tenant} */
  const tenant = await callApi(["tenants", name]);
  const isPaged = tenant.port_count > PORTS_PER_PAGE;
  /** @type {{policy: Policy, next?: string}} */
  const { policy, next } = isPaged ? await loadPagedPolicy(tenant, query.get("after") ?? "") : { policy: await callApi(["tenants", name, "policy"]) };
  for (const resources of [policy.networks, policy.ports]) {
    resources.sort((a, b) => compareNames(a.name, b.name));
  }
  sortRules(policy.rules);
  const [ruleColumns, portColumns] = [getRuleColumns(name, policy), getPortColumns(identity, name, policy.ports)];
  return () => [
    createTenantHeading(name, "policy", createBadge("neutral", `version ${formatNumber(policy.tenant.version)}`),
      policy.tenant.suspended ? createBadge("error", "suspended") : ""),
    createFilteredSection(view, "Networks", policy.networks, {
      Name: (network) => createResourceLink({ kind: "network", tenant: name, name: network.name }),
      CIDR: (network) => network.cidr,
      ID: (network) => String(network.id),
      ...getFieldColumns(policy.networks, ["name", "cidr"]),
    }),
    createFilteredSection(view, "Rules", policy.rules, ruleColumns),
    createFilteredSection(view, isPaged ? "Ports of this page" : "Ports", policy.ports, portColumns,
      isPaged ? createNote(`The tenant has ${formatNumber(tenant.port_count)} ports. The search finds any of them.`) : "",
      next ? createElement("a", { href: getAddress(["tenants", name], { after: next }) }, "Next page") : ""),
    policy.peerings.length === 0 ? "" : createFilteredSection(view, "Peerings", policy.peerings, {
      A: (peering) => peering.a,
      B: (peering) => peering.b,
      State: (peering) => createBadge(peering.state === "active" ? "ok" : "warning", peering.state),
      ...getFieldColumns(policy.peerings, ["a", "b", "state", "a_id", "b_id"]),
    }),
    createPublicIPSection(view, policy.public_ips),
    ...createRoutingSections(view, policy),
    ...createOtherSections(view, policy),
    createSection("Quota", createFieldList(policy.tenant.quota)),
  ];
}

/**
 * Lists all fields of each kind of resource that has no section of its own.
 * @param {ViewState} view
 * @param {Policy} policy
 */
function createOtherSections(view, policy) {
  return Object.entries(policy)
    .filter(([key, value]) => Array.isArray(value) && value.length > 0 && !KINDS_WITH_SECTION.includes(key))
    .map(([key, /** @type {{name: string}[]} */ resources]) =>
      createFilteredSection(view, key, resources, { Name: (resource) => resource.name, ...getFieldColumns(resources, ["name"]) }));
}
