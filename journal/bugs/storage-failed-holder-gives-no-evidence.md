# storage-failed-holder-gives-no-evidence

A saved revocation was lost although a reachable replica without an engine had stored its commit.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** A rolled-back and a lagging replica elected a leader while the holder was `storage_failed`.
- **Cause:** Only a running engine served evidence, and a refusal counted like an unreachable peer.
- **Fix:** A replica in any role answers from its last engine, or from the readable part of its disk, which it reads
  without a sync. Such evidence can contradict the caller's disk but never confirms it. A replica that has not read its
  disk yet says so, and first elections wait for it. No evidence comes from a disk that cannot be read or is marked as
  suspect, or for an entry whose commit the holder never saw: that entry looks like the uncommitted end of any failed
  replica's log.
- **Cost:** A replica whose reads hang at its start delays the first election of restarted peers by up to 30 s. An idle
  replica keeps its last engine's log in memory.
- **Test:** `TestHolderWithoutEngineReportsItsLogState` and `TestFirstElectionAwaitsHolderThatReadsItsDisk`. Both timed out
  without the fix.
