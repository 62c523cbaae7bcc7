# asymmetric-underlay-drops-connection-entries

On an asymmetric underlay, a move stalled established connections.

- **Status:** fixed
- **Found by:** an independent check of the packet fixes.
- **Symptom:** Entries and requests were dropped as `foreign_device`.
- **Cause:** Only a dropped guest's frame started a probe of its sender.
- **Fix:** A control message starts one too, if a session, the port's entry or a valid signature names its source. Other addresses get none,
  because a guest that sees a probe could answer it through its own device.
- **Cost:** None.
- **Test:** `TestConnectionsFollowMovesOverAsymmetricUnderlay` (the transfer did not finish).
