# long-entry-transfer-never-completes

A transfer of entries that took over 30 s never completed.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** The new host stayed at a part of the entries.
- **Cause:** The session ended after 30 s, and the next one began at the first entry again.
- **Fix:** Each acknowledged or received chunk restarts the session's timer.
- **Cost:** None. A transfer still takes one round trip per 16 entries.
- **Test:** `TestSlowTransferOutlastsGracePeriod` (2,416 of 6,000 entries arrived).
