# removal-strands-remaining-voter

A removal was confirmed before the remaining voters had stored it.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** After a crash, the remaining voter waited for the removed replica's vote without end.
- **Cause:** The request returned when the serving replica had applied the change.
- **Fix:** It returns once a majority of the remaining voters reports a stored commit index that includes the change.
  Otherwise the outcome is unknown.
- **Cost:** A removal takes one more log write and call.
- **Test:** `TestConfirmedRemovalSurvivesACrashOfTheRemainingVoter`. Without the fix, no write committed after the
  crash.
