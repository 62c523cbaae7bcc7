# peering-batch-exhausts-replica-memory

One small batch made a replica allocate gigabytes.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** 200 alternating creations and deletions of a peering raised the resident memory by 750 MiB.
- **Cause:** Each host that joins a span needs the whole segment encoded, and all encodings are kept until the batch ends.
- **Fix:** The budget of [tenant-batch-blocks-all-replicas](tenant-batch-blocks-all-replicas.md) admits 32 MiB of such segments
  per batch. It counts every operation that may activate a peering or bind a port. A network that the token cannot read counts as
  8 MiB, so that a refusal does not reveal its size.
- **Cost:** The same.
- **Test:** `TestBatchIsBoundedByItsImpliedCost` got no 429 for peerings or bindings.
