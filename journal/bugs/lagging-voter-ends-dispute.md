# lagging-voter-ends-dispute

A voter that lagged behind a difference confirmed both of its sides, so a faulty leader could still win by its snapshot.

- **Status:** fixed
- **Found by:** an intermittent failure of `TestDisputedLeaderDoesNotWinByItsSnapshot` in CI.
- **Symptom:** The intact replica exited as diverged.
- **Cause:** The restarted third replica's old state matched the history of both others, so each counted a majority and ceased to be disputed.
  If that preceded the request for a snapshot, the leader sent its faulty state and recorded no copy.
- **Fix:** The monitor keeps the log index at which it first saw each difference. An equal voter confirms only if it was compared at or after that index.
- **Cost:** After a replica diverges, an intact one refuses requests until it has such summaries from a majority. Summaries are sent every 100 ms.
- **Test:** `TestLaggingVoterDoesNotEndADispute`.
