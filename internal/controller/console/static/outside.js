// A tenant's public IPs, and the page of the provider's gateways and pools.

import { listItems } from "./api.js";
import { createBadge, createElement, createLink, createSection } from "./dom.js";
import { getFieldColumns } from "./fields.js";
import { formatNumber } from "./format.js";
import { createHostBadge } from "./hosts.js";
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
    ...getFieldColumns(publicIPs, ["name", "address", "pool", "target", "disabled", "shared_usage"]),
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

/** @type {PageLoader} */
export async function loadOutside() {
  /** @type {[HostStatus[], AddressPool[]]} */
  const [hosts, pools] = await Promise.all([listItems(["hosts"]), listItems(["address-pools"])]);
  const gateways = hosts.filter((host) => host.gateway);
  return () => [
    createElement("h1", {}, "Outside traffic"),
    createSection("Gateways", createTable(gateways, {
      Host: (host) => createLink("hosts", host.name),
      Rack: (host) => host.rack ?? "",
      State: createHostBadge,
      "Tunnel address": (host) => host.tunnel_address,
    }, "No host is a gateway, so no port reaches the outside.")),
    createSection("Address pools", createTable(pools, {
      Name: (pool) => pool.name,
      CIDR: (pool) => pool.cidr,
      Allocated: (pool) => formatNumber(pool.usage.allocated_count),
      Quarantined: (pool) => formatNumber(pool.usage.quarantined_count),
      Free: (pool) => pool.usage.free_count ? formatNumber(pool.usage.free_count) : createBadge("error", "none"),
    })),
  ];
}
