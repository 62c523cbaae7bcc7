# link-flap-lowers-guest-mtu

A link flap lowered the guests' MTU to that of the management device.

- **Status:** fixed
- **Found by:** an independent check of the package under systemd.
- **Symptom:** Devices on top of the TAP devices kept the lower MTU.
- **Cause:** While the tunnel address was absent, its route was the default route.
- **Fix:** The MTU stays unless the address is local. With the address on `lo`, it also stays while no peer has a route.
- **Cost:** None.
- **Test:** `TestUnderlayMTUIsUnknownWhileUnderlayIsDown` (the management device's MTU was returned).
