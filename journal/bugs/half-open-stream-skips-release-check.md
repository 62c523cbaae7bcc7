# half-open-stream-skips-release-check

A release skipped its port check for a switch that had changed its replica.

- **Status:** fixed
- **Found by:** an independent check of earlier leads
- **Symptom:** It disconnected running guests without the flag.
- **Cause:** A query went to one stream, which could be the dead one, and the check ignored the error.
- **Fix:** A query goes to every connected stream, and lasts up to 30 s while the switch stays connected. The release is refused
  if a connected switch has not sent its table.
- **Cost:** None.
- **Test:** `TestQueryReachesASwitchThatHasAHalfOpenStream`, whose query failed.
