# unreachable-former-replicas-commit

After a restore, a majority of the former replicas that nothing of the restored cluster reaches still commits.

- **Status:** limit
- **Remains:** After a restore, a majority of the former replicas that has no contact with the restored cluster or its switches still returns versions, which the restored cluster never has. If they stem from a restore themselves, a `backup supersede` that reaches only them reports on that earlier restore.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** A revocation gets a version, and the rule exists in the restored cluster. `backup supersede` had listed those replicas as unreachable.
- **Cause:** The restore starts a second history, and no message tells the first.
- **Narrowed by:** `supersede-omits-replicas-added-after-backup`, `supersede-lost-on-full-disk` and `supersede-not-stored-by-joining-replica`.
- **Test:** `TestKnownBugUnreachableFormerReplicasCommit` and `TestKnownBugFormerClusterAnswersSupersedeForItsOwnRestore`, expected failures.

## Proof

1. Replicas B and C, and a client, are cut off from everything else. An operator restores a backup on A's machine and releases it.
2. The same partition, without a restore.

B and C get the same messages in both. In 2 they are the majority side and must commit, so they do in 1. Nor can the restored
cluster wait for them: to it, 1 equals the destruction of B and C, which is what a restore is for.

## Options rejected

By reasoning; none was built.

| Option | Why not |
| --- | --- |
| Release only after a former majority has confirmed its stop | No restore is possible after the loss of a majority. |
| Commit only while most switches are connected | An outage of the hosts' network stops all writes, fences included. |
| A lease from an outside service | Every write then depends on that service. |
| Keep calling the unreached replicas in the background | They already dial the reused address, and stop at that contact. A restore that reuses none looks like a rehearsal, which would stop production at its next loss of a quorum. |
| A switch that is only held passes the restore on | A rehearsal that one switch reaches would stop production. |
