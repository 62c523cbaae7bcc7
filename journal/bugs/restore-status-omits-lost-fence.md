# restore-status-omits-lost-fence

`restore-status` named neither a lost fence nor a port that the release enables again.

- **Status:** limit
- **Remains:** `restore-status` cannot name a lost fence that no table shows, as for a host without ports. It does list each port that the release would return to that host.
- **Found by:** an independent check of the operator's tools. A check of the fix found what remains (`restore-status-omits-decommissioned-host`).
- **Symptom:** After the release, both flows went from 0 to 20 of 20 packets.
- **Cause:** The report had lists only for rules, disconnected ports, machines and tokens, although the collected tables have both flags.
- **Fix:** `revived_ports`, printed as `+ port`, has each port that a collected table has as disabled or fenced and the state does not,
  also one that returns to the fenced host that it had left. Tables that the backup includes do not count. The release is unchanged.
  In a level 3 backup, a host that a port's entry omits within two moves of leaving it was decommissioned, and so counts as `unfenced`.
  Other ports that return to a host are `moved` or [`bound`](restore-status-omits-unbound-port.md).
- **Cost:** One field in the API. A change that no collected table has cannot be listed: a table has a fence only in a port's binding.
- **Test:** `TestRestoreReportsARevivedPortUntilTheLostChangeIsRepeated`, which replaces the expected failure, and
  `TestRestoreOmitsAFenceThatEndedBeforeTheBackup`. The bug's script passes.
  The case "decommissioned" replaces a second expected failure. `TestKnownBugRestoreOmitsTheFenceOfAHostWithoutPorts` shows what remains.

## Why the report cannot show the rest

Take two clusters with one backup. One then fences a host that no port names; the other only updates that host. Both are lost. The backups and all
table entries are equal, and the witnesses differ only in a hash of the lost log entry. So the restored replicas cannot tell them apart. Switches
would have to store the fences of hosts outside their tables. The release revives no port on such a host.
