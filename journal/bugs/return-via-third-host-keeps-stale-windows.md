# return-via-third-host-keeps-stale-windows

A port that returned through a third host to a cut-off host kept stale TCP windows.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** The server's data was dropped as `invalid_reply`.
- **Cause:** The port's entry was the same as before the moves.
- **Fix:** From feature level 3 the entry counts the moves. A change makes the host forget the windows and pull.
- **Cost:** Below level 3 the bug remains.
- **Test:** `TestHostThatMissedMovesNoticesTheirCount` (the reply was invalid), `TestPortRemembersEarlierHosts`.
