# removal-leaves-disconnected-voters

A removal was accepted although the remaining voters could not reach each other.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** No write committed after it.
- **Cause:** Reachability was tested only from the replica that served the request.
- **Fix:** Each remaining voter calls the others, and the leader also reports those that do not replicate. One voter
  must reach a majority. The leader's view alone would miss the case in which it is the one to be removed.
- **Cost:** A removal makes a call for each pair of remaining voters, and takes up to 4 s if one hangs.
- **Test:** `TestRemovalMustLeaveConnectedVoters`. Without the fix, the removal was not rejected.
