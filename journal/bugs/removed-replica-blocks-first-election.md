# removed-replica-blocks-first-election

A removed replica that was reading its disk kept the restarted voters from electing a leader.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** No write committed in 60 s.
- **Cause:** Its answer arrived after the replay of its removal. It was never called again, so `isReadingDisk` never ended.
- **Fix:** Only the peers that are still called count.
- **Cost:** None.
- **Test:** `TestRemovedReplicaThatReadsItsDiskWithholdsNoVote`.
