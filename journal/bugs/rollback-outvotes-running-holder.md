# rollback-outvotes-running-holder

A rolled-back leader and a lagging follower outvoted a reachable replica that held the entry.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** A revoked rule returned, and its version was used twice.
- **Cause:** Evidence had only the commit index, which the holder had not received.
- **Fix:** Evidence also has the log's end. Until it knows its first leader, a restarted replica neither asks for nor
  grants a vote for a log that is behind a reachable voter's. The wait ends 10 s after the last first contact with a
  peer, because that voter may be unable to win.
- **Cost:** After a restart, a voter with a longer log that reaches only a minority delays the election by up to 10 s.
- **Test:** `TestFirstElectionAwaitsReachableLongerLog`, in which no vote was withheld without the fix, and
  `TestWaitForLongerLogIsBounded`.
