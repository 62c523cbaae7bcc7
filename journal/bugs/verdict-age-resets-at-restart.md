# verdict-age-resets-at-restart

The age of a version that a verdict kept pending restarted at 0 with the replica.

- **Status:** fixed
- **Found by:** an independent check of the fixes, by reading.
- **Symptom:** `/v1/pending`, the host list and `fabric_oldest_pending_seconds` showed the replica's uptime.
- **Cause:** The age counted from when the process applied the verdict.
- **Fix:** It counts from the commit of the verdict's version, like every other age.
- **Cost:** None.
- **Test:** `TestVerdictKeepsEarlierVersionsListedAndItsAgeAfterARestart` got 0.6 s instead of an hour without the fix.
