# former-majority-stops-replaying-replica

After a lost commit, a restarting replica of the majority gave up its state to a minority that held that commit.

- **Status:** fixed
- **Found by:** `fabric-lab schedules`, seed 73369, as a violation of `writes_resume`. Release 0.3.0 has the same code.
- **Symptom:** The replica exited with "a majority of the replicas has committed other entries", although only one of three had. It lost its vote,
  and the other two disagreed, so no write committed any more. One disk was left with the changes that were saved after the rollback.
- **Cause:** It counted the diverged peers among the voters of its snapshot, because it had not replayed the later membership changes. There,
  the first replica was the only voter.
- **Fix:** It excludes such a peer at once, and counts only after it has replayed its log's last committed membership change.
- **Cost:** A replica of the minority exits only after that part of its replay. It cannot campaign before.
- **Test:** `TestMajorityOfAFormerMembershipDoesNotStopAReplayingReplica`
