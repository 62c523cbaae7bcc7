# reset-connections-return-on-peer-host

Connections whose resets had been dropped returned as `established` when their initiator moved to its peer's host.

- **Status:** fixed
- **Found by:** an independent check of the fix of undeliverable-reset-exhausts-connection-limit.
- **Symptom:** 10 of 10 returned for 24 hours, and filled `concurrent_connections`.
- **Cause:** The peer's host kept its own entries, and assumed that it had seen every segment. They counted from the initiator's arrival.
- **Fix:** At an arrival, the TCP entries that the port initiated become `unconfirmed`. A current copy or a segment confirms the live ones.
- **Cost:** A table in which a port arrives is acknowledged after one pass over the entries (not measured). After a late transfer, idle
  connections do not count until their next segment.
- **Test:** `TestResetConnectionDoesNotReturnOnItsPeersHost` (the entry was `established`).
