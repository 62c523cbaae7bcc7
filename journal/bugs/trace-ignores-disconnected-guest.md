# trace-ignores-disconnected-guest

A trace said `deliver` for a port whose guest could not get the packet.

- **Status:** fixed
- **Found by:** trying the diagnosis as an on-call engineer would.
- **Symptom:** Three green verdicts, although the port had no guest, a tenant had changed its MAC, or it had been created again with a new device.
- **Cause:** A trace asked only the tables.
- **Fix:** After a verdict `deliver`, the controller asks that port's switch for its attachment. The switch reads the unicast addresses of the TAP device, to which a macvlan device adds its MAC from any namespace.
- **Cost:** Two more queries for each trace.
- **Test:** `TestStatusAndTraceNameADisconnectedGuest`.
