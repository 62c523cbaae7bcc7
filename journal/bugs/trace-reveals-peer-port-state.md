# trace-reveals-peer-port-state

A trace told a tenant which addresses of a peer had a bound or a disabled port.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** The reasons were `ingress_denied`, `port_disabled` and `no_destination`, although the peer allowed nothing.
- **Cause:** Every actor got the table's drop reason, and a destination row if a port existed.
- **Fix:** Unless the peer's port accepts the packet, the desired result is that for a port without rules, with the reason `not_accepted_by_peer`. A switch's result has only its verdict, and the destination's switch is asked only if the source's would forward the packet.
- **Cost:** Such a trace omits the reason and the egress rule of the source's switch. A switch that has not yet applied the end of the peering still gives its reason.
- **Test:** `TestTraceHidesWhyAPeerDropsAPacket`.
