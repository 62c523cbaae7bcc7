# damaged-snapshot-silences-holder

A replica whose snapshot had no readable header gave no evidence of the commits in its intact log.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** A rolled-back leader and a lagging follower discarded a saved revocation.
- **Cause:** Only that header had the cluster id and the epoch.
- **Fix:** Every start creates the empty file `state/cluster-ID-EPOCH`, which stands in for the header. Earlier releases ignore it.
- **Cost:** One empty file. A state has none until this release has opened it once.
- **Test:** `TestHolderWithoutSnapshotHeaderReportsItsLogState`.
