# slow-commits-delay-enrolled-switch

With slow replica disks, a host that has enrolled again needs over 5 s to catch up.

- **Status:** partly fixed
- **Remains:** If a replaced machine returns, or a host changes its address, without enrolling again, its first delta awaits one commit, which slow replica disks can delay beyond 5 s.
- **Found by:** an independent check of the fix of [enrollment-discards-current-table](enrollment-discards-current-table.md), which caused it.
- **Symptom:** With syncs of 0.7 s, the last of four switches synchronized after 7 to 10 s. With 1.7 s, after 14 and 17 s.
- **Cause:** `CommitInstallation` committed a version and then the installation before the session was attached.
- **Fix:** One log entry takes the version and records the installation. After a repeated enrollment the session gets deltas at once, and only
  its acknowledgments await that entry. No installation can acknowledge without a new record, whose version exceeds every table sent before it.
  If another installation is recorded first, the session is closed before that version is published.
- **Measured:** With `fdatasync` delayed by 1.7 s on three replicas, four switches needed 13 s to over 40 s each before, and 0.1 to 0.2 s after.
- **Cost:** One field in level 3 log entries. The API shows the switch as pending until the commit.
- **Failed attempt:** Treating a change of address alike takes a version that no client receives, which failed the lab's `single_application` check.
- **Test:** `TestFirstDeltaAfterAnEnrollmentAwaitsNoCommit`, which replaces the expected failure,
  `TestUnrecordedInstallationGetsDeltasButItsAcknowledgmentsDoNotCount` and `TestRecordOfAnotherInstallationEndsAnUnrecordedStream`.
  `TestKnownBugFirstDeltaOfAReplacedMachineAwaitsACommit`, an expected failure, shows what remains.

## Why a replaced machine must wait

Without a new enrollment, the spare's record of version V stays valid. Suppose that the former machine gets a table of V or later at once, and that
its proposal is lost. The spare returns, needs no commit, and acknowledges a revocation. After the replicas restart, V is their only bound, so
the former machine keeps its table at its next enrollment, and delivers packets whose revocation was reported as enforced.
