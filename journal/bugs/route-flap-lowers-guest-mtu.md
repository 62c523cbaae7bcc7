# route-flap-lowers-guest-mtu

With the tunnel address on `lo`, a withdrawn route lowered the guests' MTU permanently.

- **Status:** fixed
- **Found by:** an independent check of the packet fixes.
- **Symptom:** Devices on top of the TAP devices kept the MTU of the management device.
- **Cause:** The default route matched the peers. The loss of the last peer had the same effect.
- **Fix:** The switch remembers the devices, prefix lengths and metrics of the routes to its peers, and ignores a less preferred route.
  A first attempt did so only on another device (`same-device-fallback-lowers-guest-mtu`).
  After a restart it takes the MTU from its TAP devices, and ignores only a default route.
- **Cost:** A permanent change to such a route is followed only by the path MTU, until the former device is lowered or deleted.
- **Test:** `TestFallbackRouteKeepsGuestMTU` (six of its steps lowered the MTU).
