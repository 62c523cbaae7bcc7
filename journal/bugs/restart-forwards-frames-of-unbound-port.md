# restart-forwards-frames-of-unbound-port

After a restart, a switch forwarded frames that a guest had sent while its port was unbound.

- **Status:** fixed
- **Found by:** an independent check of the package under systemd.
- **Symptom:** All of them arrived once the port returned.
- **Cause:** systemd preserved the device's queue, and only a device that this process had retained was emptied.
- **Fix:** Every device's queue is emptied before forwarding starts.
- **Cost:** Frames that guests send during a restart are lost, as the manual says, instead of delayed.
- **Test:** `TestRestartForwardsNoFrameOfUnboundPort` (the server received the frame).
