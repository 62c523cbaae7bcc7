# stored-table-timeout-exceeds-start-timeout

With `--stored-table-timeout` above 90 s, a switch never used its stored table.

- **Status:** fixed
- **Found by:** an independent check of the package under systemd.
- **Symptom:** systemd ended each start after 90 s.
- **Cause:** The wait counts towards `TimeoutStartSec`.
- **Fix:** The switch extends the start timeout by its wait, with `EXTEND_TIMEOUT_USEC`.
- **Cost:** None.
- **Test:** `TestSwitchExtendsStartTimeoutBeyondStoredTableTimeout` (no such notification).
