# slow-commits-delay-enrolled-switch

With slow replica disks, a host that has enrolled again needs over 5 s to catch up.

- **Status:** limit
- **Remains:** After a host enrolls again or changes its address, or a replaced machine returns, its first delta awaits one commit, or two below level 4, so slow replica disks can delay it beyond 5 s. Its missed changes are shown as pending meanwhile.
- **Found by:** an independent check of the fix of [enrollment-discards-current-table](enrollment-discards-current-table.md), which caused it.
- **Symptom:** With syncs of 0.7 s, the last of four switches synchronized after 7 to 10 s. With 1.7 s, after 14 and 17 s.
- **Cause:** `CommitInstallation` commits a version and then the installation before the session is attached.
- **Fix:** From level 4, one log entry takes the version and records the installation. The first delta still awaits it.
- **Failed attempt:** One log entry took the version and recorded the installation. After a repeated enrollment the session got deltas at once,
  and only its acknowledgments awaited that entry. With syncs of 1.7 s, four switches then needed 0.1 to 0.2 s instead of 13 s to over 40 s.
  It was reverted, because it caused [a false "enforced"](unrecorded-machine-keeps-outdated-table.md), which is worse. Also, the delayed
  record of a stopped installation ended the stream of its successor, so `TestCrashReinstallationAndMoveAreNoClones` timed out under load.
- **Test:** `TestKnownBugFirstDeltaAfterAnEnrollmentAwaitsCommits`, an expected failure. It checks the order, not the time. `TestInstallationTakesItsVersionAndItsRecordInOneEntry` counts the entries.

## Why one commit remains

Two machines have credentials for one host. The replicas count the acknowledgments of A, and B now dials. Suppose that a replica sends B a table before a majority
has stored anything about that, and then crashes, and that B is cut off. The other replicas are in the same state as if B had never dialed. In that case they must count
A's acknowledgment of the next revocation, or no host that has enrolled twice could ever enforce one. So the revocation reads as enforced, while B forwards by
a table that it got from the cluster. A majority must therefore store the takeover first, which is one commit. The failed attempt above had exactly this history.

| Alternative | Why not |
| --- | --- |
| Send the table at once, and only delay the acknowledgments | The history above. Nothing that B withholds affects A's acknowledgments. |
| The switch keeps that table in memory until the commit | B forwards by it for as long as it is cut off and runs. |
| It also withdraws the table after a timeout | That breaks "a switch never flushes its table", and the revocation is wrongly enforced until then. |
| Record the takeover with the enrollment | The enrolled machine may start much later or never, and A must serve the host until then. A replaced machine that returns does not enroll. |
| Tell the other replicas without a sync | A restart of all replicas forgets it. B's table then passes for that of the last recorded installation. |

These are arguments. Only the first alternative was built.
