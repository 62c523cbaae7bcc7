# default-route-leads-nowhere

DHCP announced a default route in a network without a way out, and the gateway dropped its packets silently.

- **Status:** fixed
- **Found by:** a trial with real guests.
- **Symptom:** The route replaced that of a guest's public interface, and clients waited for their timeout.
- **Cause:** The lease had no option for it, and the switch sent no ICMP error for a missing destination.
- **Fix:** A network has `default_route`. A packet for an outside address without a path gets "network unreachable", and one for a closed port of the gateway "port unreachable".
  Rejected: announcing the route only while the port has a way out. A public IP or a peering that is added later would not work until the guest asks for a new lease.
- **Failed attempt:** The errors also went to synthetic ports. Their peer takes each frame for a delivery, so every lab run reported violations.
- **Cost:** One reply for each such packet, charged to its port.
- **Test:** `TestDHCPWithoutDefaultRoute`, `TestOnlyAnAddressThatCannotAppearIsUnreachable`, `TestGatewayReportsUnreachableDestinations`.
