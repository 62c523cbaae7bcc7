# stopped-target-keeps-closed-connections

A migration's target kept connections as `established` that had closed while its switch was stopped.

- **Status:** fixed
- **Found by:** an independent check of the fix of closed-connections-return-from-former-host.
- **Symptom:** The source's switch restarted too, and lost its tombstones. After the completion, 10 reset connections filled `concurrent_connections`.
- **Cause:** Only imported entries could be late, and the target already had these.
- **Fix:** A switch that starts as a port's target makes the TCP entries that the port initiated `unconfirmed`.
- **Cost:** That port's idle connections may not count until their next segment.
- **Test:** `TestResetConnectionDoesNotReturnOnStoppedTarget` (the entry was `established`).
