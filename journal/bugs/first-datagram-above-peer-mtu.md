# first-datagram-above-peer-mtu

The first datagram above the receiver's MTU was lost.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** From MTU 9,000 to 1,500, the first of 30 datagrams did not arrive.
- **Cause:** The sender learned the peer's MTU only from probes.
- **Fix:** From feature level 3, bindings have their host's tunnel MTU, which limits the packets without DF to it.
- **Cost:** The raise, and each change of a host's MTU, rewrite the entries of its ports. Below level 3 the first datagram is lost:
  [oversized-packet-precedes-probe](oversized-packet-precedes-probe.md).
- **Test:** `TestFirstDatagramFitsTheMTUOfTheReceivingHost` (it was not fragmented).
