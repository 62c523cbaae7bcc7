# late-rejoin-after-mtu-black-hole

A switch needed 10 s to catch up after an MTU black hole was repaired.

- **Status:** fixed
- **Found by:** an independent check of enforcement
- **Symptom:** All its connections waited for a retransmission.
- **Cause:** Keepalives passed, so neither side ended the connections while TCP backed off.
- **Fix:** A replica resets a connection, from its handshake on, if the peer's packets arrive after three consecutive
  retransmission timeouts. `TCP_USER_TIMEOUT` was not used, because it also ends connections with a closed window.
- **Cost:** One `getsockopt` every 250 ms for each connection with unacknowledged bytes.
- **Test:** `TestOnlyLostRetransmissionsToAReachablePeerAreABlackHole` tests the new decision, and failed with it disabled.
