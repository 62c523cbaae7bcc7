// The sections of a tenant's routes and virtual IPs.

import { createBadge } from "./dom.js";
import { getFieldColumns } from "./fields.js";
import { createFilteredSection } from "./table.js";

/**
 * @param {ViewState} view
 * @param {Policy} policy
 */
export function createRoutingSections(view, { routes = [], virtual_ips: virtualIPs = [] }) {
  return [
    routes.length === 0 ? "" : createFilteredSection(view, "Routes", routes, {
      Name: (route) => route.name,
      Network: (route) => route.network,
      Destination: (route) => route.destination_cidr,
      "Next hop": describeNextHop,
      ...getFieldColumns(routes, ["name", "network", "destination_cidr", "next_hop"]),
    }),
    virtualIPs.length === 0 ? "" : createFilteredSection(view, "Virtual IPs", virtualIPs, {
      Name: (virtualIP) => virtualIP.name,
      Network: (virtualIP) => virtualIP.network,
      IP: (virtualIP) => virtualIP.ip,
      Candidates: (virtualIP) => virtualIP.ports.join(", ") || createBadge("warning", "none"),
      ...getFieldColumns(virtualIPs, ["name", "network", "ip", "ports"]),
    }),
  ];
}

/** @param {Route} route */
function describeNextHop({ next_hop: { port, virtual_ip: virtualIP } }) {
  if (port) {
    return `port ${port}`;
  }
  return virtualIP ? `virtual IP ${virtualIP}` : createBadge("warning", "blackhole");
}
