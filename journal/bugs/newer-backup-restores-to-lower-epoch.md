# newer-backup-restores-to-lower-epoch

In a cluster whose versions were ahead of the clock, restoring a newer backup after an older one gave a lower version.

- **Status:** fixed
- **Found by:** an independent check of the consensus fixes.
- **Symptom:** The first switch superseded the new cluster.
- **Cause:** The version advanced by the backup's age, which is greater for the older backup.
- **Fix:** The version also keeps the lead over the clock of the first retained commit after the fast restore, which
  both backups usually share. A restore uses no network, so it cannot know of another restore whose backup shows a
  greater lead. Such a cluster is superseded and answers 503.
  No answer is wrong and no switch changes, but every further restore was superseded too, until the clock had passed the higher version.
  The switch's witness is evidence that a replica keeps. So a backup now records the highest epoch that its replica has heard of, and a restore that would not
  exceed it starts 2^36 above it. Rejected by reasoning: a running cluster that jumped by itself could not tell this case from that of a former cluster, which must stop.
- **Second fix:** `restore --after-version N` supplies the input that the proof below assumes away, like `etcdutl --bump-revision`. An operator who omits it is still superseded safely, and learns N from the error.
- **Cost:** That restore assumes that the other cluster used fewer than 2^36 versions and ids, and adds 19 hours of lead. A `--stale` backup can lack the last change.
- **Test:** The last line of the first test covers the second fix. `TestLaterRestoreOfANewerBackupGetsAHigherVersion`, which got the lower version without the fix. `TestStaleBackupRestoresAboveTheEpochThatSupersededItsCluster` got a lower version without the recorded epoch.

## Proof that no rule orders all restores

A restore sees only its backup B and the time t, and computes a version f(B, t). Cluster F stems from a restore of backup B0 on a
clock that was ahead by L, so its versions start at E = t0 + L. B1 is an early backup of F.

1. f(B1, t1) must exceed every version that F can have used by t1. At r versions a second that is E + r (t1 - t0). Just before the
   clock reaches E, it is about E + r L.
2. B2 is a backup of F from just after E, by a replica that saw neither a commit nor a correct clock before E. It equals the backup of
   a cluster that was restored correctly at E, so f(B2, t2) does not depend on L.

For a large L, f(B2, t2) is therefore below f(B1, t1), although t2 is later. The proof needs the premise that B2 shows no lead. It does not cover a B2 that
retains a commit from before E, as that of the test does; the next paragraph is a choice and not a proof.

A B2 that does show the lead could keep it forever. That was rejected by reasoning: B0 can never show it, so every later restore of
B0 would be lower than one of B2, and one commit on a slow clock would do the same to any cluster. Today both orders work again once
the clock has passed the versions.
