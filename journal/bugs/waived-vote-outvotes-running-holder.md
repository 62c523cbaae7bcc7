# waived-vote-outvotes-running-holder

A replica that had resigned voted against an entry that it held, and a saved revocation was lost.

- **Status:** fixed
- **Found by:** an independent check of the fix of `short-probes-keep-unusable-leader`, which caused it.
- **Symptom:** A sent a revocation, which the next leader B committed. B and C died, and B restarted from an older image. A voted for B, in 4 of 8 rounds.
- **Cause:** For 10 minutes after a resignation, a replica ignored its own uncommitted entries in a vote. That assumed intact disks.
- **Fix:** Raft's vote check is unchanged again. Not tried: withholding the waiver only from a candidate in its first election after a restart.
- **Cost:** Part of `short-probes-keep-unusable-leader` was open again, until small TCP segments fixed it.
- **Test:** `TestLeaderThatResignedVotesForNoLogWithoutItsUncommittedEntry`. With the waiver put back, the vote was granted.
