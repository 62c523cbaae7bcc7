# half-closed-peer-exhausts-connection-limit

A server that never closed its sockets used up its client's `concurrent_connections` for 24 hours.

- **Status:** fixed
- **Found by:** an independent check of tenant isolation.
- **Symptom:** The client had closed 20 connections and had no socket left. All 20 stayed `established`, and a new one was dropped.
- **Cause:** Linux discards a closed socket after 60 s without a reset, and a half-closed entry counted.
- **Fix:** An entry of a limited port becomes `unconfirmed` once its initiator has sent a FIN and it has been idle for 60 s. It still admits
  packets, and counts again from the next one. Exempting it from the FIN on would leave half-closed downloads unlimited.
- **Cost:** The background pass runs after a table update or a drop, so one SYN can still be dropped. The pass reads the established entries twice.
  Idle half-closed connections that resume can take a port above its limit.
- **Test:** `TestIdleConnectionThatItsInitiatorClosedDoesNotCount` (refused).
