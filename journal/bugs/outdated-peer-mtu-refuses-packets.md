# outdated-peer-mtu-refuses-packets

After a peer's MTU rose, a packet that fitted got "fragmentation needed", which a guest caches for 10 minutes. No release had this bug.

- **Status:** fixed
- **Found by:** the set-up of the script for link-flap-lowers-guest-mtu, which failed twice. A ping that waited 4 s passed.
- **Symptom:** no ping of 8,900 bytes passed for 10 s after both hosts had got an MTU of 9,000.
- **Cause:** the fix of first-datagram-above-peer-mtu limited all packets by the MTU in the table, which lags by seconds, or for as long as a switch is cut off.
- **Fix:** that value only limits packets without DF, for which a low value is harmless. Probes decide for the others.
- **Cost:** packets with DF again have [oversized-packet-precedes-probe](oversized-packet-precedes-probe.md), as in a8ef4fa.
- **Test:** `TestOutdatedMTUOfTheReceivingHostRefusesNoPacket`, whose packet was not delivered without the fix.
