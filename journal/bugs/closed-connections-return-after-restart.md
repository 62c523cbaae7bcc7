# closed-connections-return-after-restart

Closed connections returned as `established` after a move from a cut-off host.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** They filled `concurrent_connections` when the new host's switch restarted.
- **Cause:** A host that answered a pull while the port was still local kept its stale entries, and every restart pulls again.
- **Fix:** A host remembers each complete transfer. It sends that recipient only later connections, and releases the entries when it learns
  of the departure.
- **Cost:** The record is in memory, so a former host that restarts while it is still cut off sends all entries again.
  [closed-connections-return-from-former-host](closed-connections-return-from-former-host.md) covers that case.
- **Test:** `TestClosedConnectionsDoNotReturnFromCutOffHost` (100 entries returned).
