# zero-flag-selects-default

`--wait=0s` waited for the whole `--timeout`, and `history --before 0` listed the newest versions.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** A script that passed its remaining time overran it.
- **Cause:** Both flags used 0 for an omitted value.
- **Fix:** A bare `--wait` has its own marker, and a negative duration is an error. So is `--before 0`.
- **Cost:** None.
- **Test:** `TestZeroWaitDoesNotSelectTheTimeout`. `TestHistoryRejectsBeforeZero` shows what remains.
