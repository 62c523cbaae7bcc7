# fragments-exceed-packet-limit

Fragmented packets exceeded a port's `packets_per_second`.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** 1,540 packets/s passed a limit of 1,000.
- **Cause:** The charge ignored each fragment's IP header.
- **Fix:** The sender is charged for the fragments that were written.
- **Cost:** None.
- **Test:** `TestPacketLimitCountsEachFragment` failed without the fix.
