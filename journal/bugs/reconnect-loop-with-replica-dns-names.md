# reconnect-loop-with-replica-dns-names

With DNS names, a switch reconnected nine times a second while there was no quorum.

- **Status:** fixed
- **Found by:** an independent check of enforcement
- **Symptom:** Two streams to one replica kept replacing each other.
- **Cause:** Replicas were identified by the text of their address.
- **Fix:** The switch compares the replica's key after the handshake, and sends no Hello while that replica answers on another
  stream. Only a fresh delta resets the backoff.
- **Cost:** None.
- **Test:** `TestReplicaWithTwoAddressesGetsOneStream`, which saw three Hellos.
