# overlapping-migrations-stall-connections

Overlapping live migrations stalled established connections.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** The target dropped the server's data as `invalid_reply`.
- **Cause:** The target had learned windows while the other end was local, and kept them when it saw only one direction again.
- **Fix:** Windows are forgotten when a migration ends, and when a port leaves a host that takes part in one.
- **Cost:** Those entries accept any sequence numbers until both ends have sent again.
- **Test:** `TestTargetForgetsWindowsWhenEitherEndMoves` (the reply was invalid).
