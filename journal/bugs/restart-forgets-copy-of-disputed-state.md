# restart-forgets-copy-of-disputed-state

After a restart of all replicas, a faulty replica and its copy outvoted the intact one.

- **Status:** fixed
- **Found by:** an independent check of the fix for `disputed-leader-spreads-state-by-snapshot`.
- **Symptom:** Each replica listed a revoked rule again.
- **Cause:** `copySources` was only in memory.
- **Fix:** The source stores `raft/disputed-copy-*` before it sends the snapshot. It deletes the file when all voters agree at or after
  the disputed log index, because replaying replicas agree before it.
- **Cost:** A restart no longer ends a dispute whose fault is in a stored snapshot. A replica that cannot write the file sends no snapshot
  during a dispute, and one that cannot read it does not start.
- **Test:** `TestSourceRemembersItsCopyAcrossRestartsUntilAllVotersAgree`.
