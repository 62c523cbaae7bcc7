# resyncing-switch-shown-disconnected

A switch that downloaded its resync was reported as `disconnected`.

- **Status:** fixed
- **Found by:** an independent check of enforcement
- **Symptom:** The reason was never `applying`.
- **Cause:** The first status came with the first acknowledgment, and bytes in the send buffer were no progress.
- **Fix:** The admission sets the status, and acknowledged or received bytes keep it.
- **Cost:** None.
- **Test:** `TestSwitchHasAStreamDuringItsResync`, which found no stream.
