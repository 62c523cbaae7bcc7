# earlier-release-log-loses-commit

Damage to the end of a log that an earlier release wrote last, or that 766c48d opens, looks like a torn write.

- **Status:** limit
- **Remains:** A saved change is lost if its record at the end of a replica's log is damaged before this release has first written that log, or after a rollback, and that replica forms a majority with replicas that lack the change while no other replica or switch that has it is reachable.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** The replica votes without a record that it has acknowledged.
- **Cause:** 766c48d neither writes nor reads the end mark, and a8ef4fa syncs it up to 100 ms late (`unsynced-end-mark`).
- **Test:** `TestKnownBugDamagedLogOfEarlierReleaseLosesCommit`, an expected failure.

## Proof

Replica C is down, and B runs an earlier release.

1. A and B save a change. B loses power before any mark names that record, and the record's sectors are then zeroed.
2. B loses power before it writes the record, so nothing is saved.

A is lost, and B and C start with this release. Their files are equal in both executions. In 2 they are a majority with intact
disks, which must accept writes. So they accept writes in 1.
A longer wait for A does not help, because in 2 it must end. After a rollback, the program that opens the log is already released.

## Attempt

The only safe reading of those files is to distrust them. A build that required the end mark of every log was started on the intact,
cleanly stopped data directories of 766c48d:

| Replicas | This release | With the mark required |
| --- | --- | --- |
| 1 | Ready | Not ready after 20 s |
| 3, upgraded at once | Ready | Not ready after 20 s |

It was not kept: it stops clusters without any fault, to prevent a loss that needs three.
