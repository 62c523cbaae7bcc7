# oversized-packet-precedes-probe

A packet that exceeds a path's MTU before a probe has measured it is lost without an ICMP error.

- **Status:** open
- **Remains:** Until a probe has found a link that silently drops large frames, an oversized packet is lost without "fragmentation needed". From feature level 3, one without DF passes if the narrow link is the receiving host's own.
- **Found by:** an independent check of the documented exceptions, as [first-datagram-above-peer-mtu](first-datagram-above-peer-mtu.md).
- **Symptom:** During its first measurement, a path with a link of 1,500 bytes has the route's MTU of 9,000.
- **Cause:** The packet that starts a measurement does not wait for its result.
- **Failed attempts:** Refusing packets by the peer's MTU in the table caused [outdated-peer-mtu-refuses-packets](outdated-peer-mtu-refuses-packets.md).
- **Options rejected:** By reasoning: holding large packets until the result would delay them on every new path, and need a queue for each.
- **Test:** `TestKnownBugPathExceedsLinkMTUDuringFirstMeasurement`, an expected failure. It checks the MTU by which the tunnel refuses packets.
