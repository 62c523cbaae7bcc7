# resync-livelock-slow-uplink

A resync never completed over a slow uplink.

- **Status:** fixed
- **Found by:** an independent check of enforcement
- **Symptom:** The switch restarted the upload of its entry hashes every 1.3 s.
- **Cause:** The upload blocked the goroutine that reads heartbeats, and the replica's timeout ignored received bytes.
- **Fix:** The upload has its own goroutine, and both sides count their timeouts from the last bytes transferred.
- **Cost:** None.
- **Test:** `TestSlowUploadOfEntryHashesIsNotRepeated`, which saw a second Hello.
