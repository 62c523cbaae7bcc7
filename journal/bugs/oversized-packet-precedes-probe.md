# oversized-packet-precedes-probe

A packet that exceeds a path's MTU before a probe has measured it is lost without an ICMP error.

- **Status:** limit
- **Remains:** Until a probe has found a link that silently drops large frames, an oversized packet is lost. It gets "fragmentation needed" only if it has DF and the path's first measurement finds the link, not if the link narrows later or lies on another ECMP route. From feature level 3, one without DF passes if the narrow link is the receiving host's own.
- **Found by:** an independent check of the documented exceptions, as [first-datagram-above-peer-mtu](first-datagram-above-peer-mtu.md).
- **Symptom:** During its first measurement, a path with a link of 1,500 bytes has the route's MTU of 9,000.
- **Cause:** The packet that starts a measurement does not wait for its result.
- **Fix:** During that measurement, a worker keeps the start of the largest packet with DF for each port and destination, up to 1,024 of them. It sends
  the error for those that exceed the result. No packet is delayed.
- **What remains:** Such a link sends no signal. So when a packet leaves, the switch has had the same inputs whether or not a link has narrowed since the last
  probe, and must send it in both cases. Learning of each loss afterwards would need a record of all large packets between two probes. Repeating a
  packet without DF would duplicate it whenever the kernel had fragmented the tunnel packet, or its ECMP route was wide enough.
- **Cost:** A worker wakes every 5 ms while it has such records, for 0.5 s if the peer is down.
- **Failed attempts:** Refusing packets by the peer's MTU in the table caused [outdated-peer-mtu-refuses-packets](outdated-peer-mtu-refuses-packets.md).
- **Test:** `TestOversizedPacketIsAnsweredAfterTheFirstMeasurement` (no error was sent). On the programs, the sender of one datagram
  of 4,000 bytes got the error after 5 ms. `TestKnownBugPathExceedsLinkMTUOfUnprobedSourcePort` is an expected failure.
