# switch-back-from-peer-host-stalls-connection

A connection stalled when a migrating guest resumed on the source after running on its peer's host.

- **Status:** fixed
- **Found by:** an independent check of guest traffic.
- **Symptom:** The source dropped the peer's segments as `invalid_reply` until the migration ended.
- **Cause:** The target forgot the windows and learned one again from the same segment, saw no change, and sent no update.
- **Fix:** The change is measured from after the switch-over is recorded.
- **Cost:** At most one more update per connection and switch-over.
- **Test:** `TestGuestResumesOnSourceAfterRunningOnHostOfPeer` (the flow stalled).
