# restore-status-omits-unbound-port

`restore-status` omitted the ports that were unbound or deleted after the backup.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** No port was listed, and three flows went from 0 to 20 of 20 packets at the release.
- **Cause:** The report looked only for the flags of disabled and fenced ports.
- **Fix:** A port is listed as `bound` if the state binds it to an unfenced host, and that host's table, or another with the network, does not. That excludes
  a port that was created during the hold, one that another line explains, and one that a later table binds there.
- **Cost:** One more value of `change`. A port that the operator binds during the hold is listed too.
- **Test:** The cases "unbound" and "deleted" of `TestRestoreReportsARevivedPortUntilTheLostChangeIsRepeated`, which failed without the fix. The bug's script passes.
