# replica-disk-rollback-loses-commit

A saved change is lost if one holder's whole disk is rolled back while every other holder is unreachable.

- **Status:** limit
- **Remains:** A saved change is lost if a replica's whole disk is rolled back, it forms a majority with replicas that lack the change, and no other replica or switch that has it is reachable. A first replica without `--expected-replicas` can be that majority alone. Later revocations can then wrongly read as enforced, and elections can wait for a restore.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** A revoked rule exists again, and its version number is used twice.
- **Cause:** No reachable file records the change.
- **Narrowed by:** `rollback-outvotes-running-holder`, `storage-failed-holder-gives-no-evidence` and `first-replica-rollback-forks-cluster`.
- **Test:** `TestKnownBugReplicaDiskRollbackLosesCommit`, an expected failure.

## Proof

Replica C is down. B stops, and an image of its disk is taken.

1. B starts, and A and B save a revocation. A and the switches that applied it become unreachable. B starts from the image, and C starts.
2. B stays stopped, so nothing is saved. A and the same switches become unreachable. B and C start.

B and C have the same files, clocks and messages in both, so they act alike. In 2 they are a majority with intact disks, which
`docs/recovery.md` promises to accept writes. So they accept writes in 1, without the revocation.

The same holds for a reachable holder that never learned the commit and cannot be elected: its entry looks like any uncommitted
one. It also holds for a first replica without `--expected-replicas` that reaches nobody, which looks like a cluster of one.
With the flag it looks like a new cluster, so it must still accept a `join`, and then forms a majority with that replica.

## The schedules' excuse

The oracle records the running processes and the packet losses after each step. It excuses a lost change only if a rolled-back
replica can have stored it between its image and its rollback, and if in one step before the first change of the new history:

- that replica ran with a majority,
- which had no contact with the process that returned the version, or with a switch known to have a lost change,
- and enough other possible holders were rolled back too, or were outside that majority and unable to win with its votes.

It cannot observe which of the running replicas stored a change, nor the moment of the election within a step, and it takes partial
packet loss for no contact. `TestOnlyTheProvenRollbackLossIsExcused` has the cases.

A commit whose request got no answer is known from the switches' stores (`observeCommits`), and must meet the same conditions.

A leak is excused if its revocation is lost, or if the new history cannot know that it must await the machine. The second needs a lost
change before the revocation that placed this flow on that machine (`isHiddenBy`), and a history that has it
outside the span (`isAwaitedByHistory`). Before, any lost placement excused
every leak, and any rollback, even one that lost nothing, extended a machine's own excuse to earlier revocations. `TestOracleVerdicts`
has the cases. A lost move whose request got no answer is not in the ledger, so a leak that only it explains counts as a violation.

## Options rejected

By reasoning; none was built.

| Option | Why not |
| --- | --- |
| After a restart, wait for every replica | It closes this case, but one lost machine and one restart then stop all writes, revocations included. |
| Commit on every replica | One stopped replica stops all writes. |
| Wait for every switch | One of 2,000 hosts is always down, and a change may have reached none. |
| Distrust a disk whose last write is old | Execution 2 has the same timestamps. |
| A counter in a TPM | It needs hardware that a replica's machine may lack, and a virtual one is rolled back with its VM. |
| Clients present their last version | The client may be unreachable too, and the election does not wait for it. |
