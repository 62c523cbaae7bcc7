# slow-commit-exceeds-attempt-timeout

With syncs of 1.7 s on all replicas, the Go client could abandon every attempt of every write.

- **Status:** fixed
- **Found by:** one failure of `TestSlowDisksStillCommit` on an idle machine.
- **Symptom:** no write returned for a minute, although the leader was stable.
- **Cause:** inferred from the code. A commit can take two log writes of two syncs each, or 6.8 s. Each attempt ended after a fixed 5 s, and
  a retry needs a commit of its own.
- **Fix:** after one such timeout, a write's later attempts get twice as long, which equals the replica's 10 s for a commit.
- **Cost:** a write that meets a second silent replica waits 10 s for it instead of 5 s. A commit of over 10 s still gets 503.
- **Test:** `TestCommitThatExceedsTheAttemptTimeoutSucceeds`, which got no response without the fix.
