# zero-flag-selects-default

`--wait=0s` waited for the whole `--timeout`, and `history --before 0` lists the newest versions.

- **Status:** partly fixed
- **Found by:** an independent check of the clients.
- **Symptom:** A script that passed its remaining time overran it.
- **Cause:** Both flags used 0 for an omitted value.
- **Fix:** A bare `--wait` has its own marker, and a negative duration is an error. No fix was tried for `history`, which must test whether the flag is set.
- **Remains:** `fabricctl history --before 0` lists the newest versions instead of failing.
- **Cost:** None.
- **Test:** `TestZeroWaitDoesNotSelectTheTimeout`. `TestHistoryRejectsBeforeZero` shows what remains.
