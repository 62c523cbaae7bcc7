# removed-replica-restarts-forever

systemd restarted a removed replica without end.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** A restart every 1.3 s.
- **Cause:** The removal had no exit status of its own.
- **Fix:** It is 3, which the unit lists in `RestartPreventExitStatus`.
- **Cost:** None.
- **Test:** `TestServiceFiles` (the status was 1).
