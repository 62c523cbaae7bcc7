# long-tap-queue-forwards-frames-of-unbound-port

With a raised `txqueuelen`, frames that were sent while a port was unbound arrived after its return.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** 1,952 of 4,000 datagrams arrived.
- **Cause:** At most 1,024 frames were discarded.
- **Fix:** The bound is the device's current queue length.
- **Cost:** A netlink request for each discard.
- **Test:** `TestLongQueueIsDiscardedWhole` failed without the fix.
