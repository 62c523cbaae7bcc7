# flipped-epoch-bit-supersedes-cluster

One flipped bit in one replica's snapshot superseded all replicas.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** No write committed, also after a restart.
- **Cause:** The fix of `storage-failed-holder-gives-no-evidence` took the epoch from a header whose checksum had failed.
- **Fix:** Such a header gives only the cluster id. The epoch comes from `state/cluster-*`, or from a peer with the same id.
- **Cost:** None.
- **Test:** `TestFlippedEpochBitIsNotReported`.
