# nexthop-routes-are-not-understood

Tunnel packets were dropped on an uplink whose route names its next hop by id.

- **Status:** fixed
- **Found by:** an independent check of guests and hosts.
- **Symptom:** With two uplinks and `net.ipv4.nexthop_compat_mode=0`, half of a peer's flows were dropped as `foreign_device`.
- **Cause:** In that mode a route lists no device, and the netlink library does not decode the id.
- **Fix:** If a route has no device, the switch also reads the next hops and their groups. It follows their changes.
- **Test:** `TestRouteByNextHopIDMakesItsDevicesFeasible`.
