# restore-status-omits-lost-fence

`restore-status` named neither a lost fence nor a port that the release enables again.

- **Status:** partly fixed
- **Remains:** `restore-status` does not name the lost fence of a host that has no ports, or that was decommissioned after the backup. It lists the latter's ports only as moved.
- **Found by:** an independent check of the operator's tools. A check of the fix found what remains (`restore-status-omits-decommissioned-host`).
- **Symptom:** After the release, both flows went from 0 to 20 of 20 packets.
- **Cause:** The report had lists only for rules, disconnected ports, machines and tokens, although the collected tables have both flags.
- **Fix:** `revived_ports`, printed as `+ port`, has each port that a collected table has as disabled or fenced and the state does not,
  also one that returns to the fenced host that it had left. Tables from before the backup do not count. The release is unchanged.
- **Cost:** One field in the API. A change that no collected table has cannot be listed: a table has a fence only in a port's binding.
- **Test:** `TestRestoreReportsARevivedPortUntilTheLostChangeIsRepeated`, which replaces the expected failure, and
  `TestRestoreOmitsAFenceThatEndedBeforeTheBackup`. The bug's script passes.
  `TestKnownBugRestoreOmitsTheFenceOfADecommissionedHost`, an expected failure, shows what remains.
