# crash-during-removal-strands-voter

A crash during a removal from two voters left no quorum for good.

- **Status:** fixed
- **Found by:** an independent check of the consensus fixes.
- **Symptom:** The remaining voter waited for the removed replica, which stayed `joining`.
- **Cause:** The removed replica gave up its state on a peer's report of the commit, which that peer had not stored yet.
- **Fix:** The marker of the removed replica keeps the reported position and membership, and the replica gives them as
  its evidence. A voter that lacks the commit learns it from there.
- **Cost:** None. Earlier releases ignore the marker's new field.
- **Test:** `TestRemovedReplicaTellsTheRemainingVoterOfItsRemoval`, in which no write committed without the fix.
