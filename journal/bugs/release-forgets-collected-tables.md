# release-forgets-collected-tables

A restarted or new replica released a restore although `restore-status` had listed ports of a stopped switch.

- **Status:** fixed
- **Found by:** an independent check of the fixes of the agent and the reconciler
- **Symptom:** The ports were disconnected without the flag.
- **Cause:** Only one process's memory held the switch's table.
- **Fix:** From level 3, a report commits the hosts whose ports it lists. A replica that lacks the table of such a host refuses
  the release.
- **Cost:** One log entry per report that lists a new host.
- **Test:** `TestHostWithReportedPortsBlocksTheReleaseOnARestartedReplica`, whose host did not block.
