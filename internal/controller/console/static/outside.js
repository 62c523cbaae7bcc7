// The sections on public addresses: a tenant's public IPs, and the provider's gateways and pools.

import { listItems } from "./api.js";
import { createBadge, createElement, createSection } from "./dom.js";
import { formatNumber } from "./format.js";
import { createFilteredSection, createTable } from "./table.js";

/**
 * @param {ViewState} view
 * @param {PublicIP[]} [publicIPs]
 */
export function createPublicIPSection(view, publicIPs = []) {
  return publicIPs.length === 0 ? "" : createFilteredSection(view, "Public IPs", publicIPs, {
    Name: (publicIP) => publicIP.name,
    Address: (publicIP) => publicIP.address,
    Pool: (publicIP) => publicIP.pool,
    Target: ({ target = {} }) => Object.entries(target).map(([kind, name]) => `${kind.replace("_", " ")} ${name}`).join() || "detached",
    State: createStateBadge,
  });
}

/** @param {PublicIP} publicIP */
function createStateBadge({ disabled, shared_usage: usage }) {
  if (disabled) {
    return createBadge("error", "disabled by a restore");
  }
  if (usage?.waiting_port_count) {
    return createBadge("warning", `full, ${formatNumber(usage.waiting_port_count)} ports lack a block`);
  }
  return createBadge("ok", usage ? `${usage.free_block_count} free blocks` : "enabled");
}

/** @param {Port} port */
export function describeOutside({ outside }) {
  if (!outside) {
    return "";
  }
  if (outside.status !== "active") {
    return createBadge("warning", outside.status.replace("_", " "));
  }
  return outside.first_port ? `${outside.address}:${outside.first_port}–${outside.last_port}` : outside.address ?? "";
}

/**
 * Returns nothing in a cluster without gateways.
 * @param {HostStatus[]} gateways
 * @param {Columns<HostStatus>} gatewayColumns
 */
export async function createGatewaySections(gateways, gatewayColumns) {
  if (gateways.length === 0) {
    return "";
  }
  /** @type {AddressPool[]} */
  const pools = await listItems(["address-pools"]);
  return createElement("div", { class: "columns" },
    createSection("Gateways", createTable(gateways, gatewayColumns)),
    createSection("Address pools", createTable(pools, {
      Name: (pool) => pool.name,
      CIDR: (pool) => pool.cidr,
      Allocated: (pool) => formatNumber(pool.usage.allocated_count),
      Quarantined: (pool) => formatNumber(pool.usage.quarantined_count),
      Free: (pool) => formatNumber(pool.usage.free_count),
    })));
}
