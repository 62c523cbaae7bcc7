# release-refused-for-failed-former-majority

`backup release` was refused for a former quorum while two of three former replicas were `storage_failed`.

- **Status:** fixed
- **Found by:** an independent check of the consensus fixes.
- **Symptom:** The answer was 409, "the former cluster has a quorum".
- **Cause:** Any message counted as contact with a voter, and a replica without an engine still sends some.
- **Fix:** A voter whose last evidence said that it has no engine does not count.
- **Cost:** None.
- **Test:** `TestVotersWithFailedStorageAreNoQuorumContact`, which timed out without the fix.
