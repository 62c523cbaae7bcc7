# silent-peer-exhausts-connection-limit

A server that stopped answering or reading used up its client's `concurrent_connections` for 24 hours.

- **Status:** fixed
- **Found by:** an independent check of the fix of half-closed-peer-exhausts-connection-limit.
- **Symptom:** The client had closed 20 connections and had no socket left. All 20 stayed `established`, and it opened 0 of 3.
- **Cause:** The FIN was queued behind unacknowledged data or a zero window, and Linux discarded the socket without a FIN or a reset.
- **Fix:** An entry of a limited port also becomes `unconfirmed` after 60 idle seconds in either condition.
- **Cost:** Retransmissions and window probes can be 120 s apart, so a live connection that is stalled may not count until its next
  segment, and can then take the port above its limit. An entry whose windows are unknown, as after a move, keeps counting.
- **Test:** `TestIdleConnectionWithBlockedFINDoesNotCount` (refused).
