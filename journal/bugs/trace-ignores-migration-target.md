# trace-ignores-migration-target

A trace said `fenced_host` for a port that already sent on the target of its migration.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** The verdict was `drop` while 20 of 20 packets were delivered.
- **Cause:** A trace used only the sender's first binding.
- **Fix:** It uses the second one if only the first is fenced.
- **Cost:** None.
- **Test:** `TestDesiredVerdictOfATraceIncludesAFence` failed without the fix.
