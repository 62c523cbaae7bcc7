# same-device-fallback-lowers-guest-mtu

A route flap lowered the guests' MTU if the default route had a smaller one on the same device.

- **Status:** fixed
- **Found by:** an independent check of the fixes.
- **Symptom:** a guest kept the lower MTU after the route had returned.
- **Cause:** a first fix of route-flap-lowers-guest-mtu ignored a less preferred route only on another device.
- **Fix:** it is ignored on any device.
- **Cost:** see route-flap-lowers-guest-mtu.md.
- **Test:** `TestFallbackRouteKeepsGuestMTU`.
