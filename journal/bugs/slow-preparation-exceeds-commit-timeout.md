# slow-preparation-exceeds-commit-timeout

On a replica that was short of CPU, a large transaction was refused with "no quorum" at every attempt.

- **Status:** fixed
- **Found by:** a failure of `TestAdministratorsWorkIsChargedToItsTenant` in CI, on a machine half as fast as the developers'.
- **Symptom:** A single replica answered a transaction of 20,000 rules with 503 for a minute.
- **Cause:** The 10 s of a commit included its preparation, which each retry starts anew. The timeout adapted only to commits that had
  reached the log.
- **Fix:** A transaction or batch that is prepared gets the longest timeout, 40 s, at once. Adapting to refusals too was rejected, because the next
  small commit resets the timeout. An unbounded preparation was rejected, because the timeout also bounds how late a duplicate can be proposed.
  The test that failed takes 5 s by itself with the race detector, and no longer runs in parallel with others of its package.
- **Cost:** If a quorum answers but does not commit, a large transaction gets its 503 after 40 s instead of 10 s.
- **Test:** `TestLargeTransactionCommitsAfterASlowPreparation`, which gets the same 503 without the fix.
