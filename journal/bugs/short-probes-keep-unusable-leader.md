# short-probes-keep-unusable-leader

With one replica down, a leader that lost the large packets that it sent stayed, and then won every election.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** After the first write of 3 KB, nothing committed while the fault lasted.
- **Cause:** The fix of `probes-depose-only-usable-leader` made a pair test neither direction. The leader then appended an entry that it
  could not send, and refused its vote to the follower with the shorter log.
- **Fix:** Every replica measures both directions of its links, and the leadership goes to a voter of the highest rank. Letting a leader that
  resigned ignore its own uncommitted entries in a vote lost a change (waived-vote-outvotes-running-holder.md), and was removed. See [the options](../replica-link-faults.md#loss-in-one-direction).
  A leader that resigned, was elected again and still reaches no majority with large packets redials its bulk streams with a
  `TCP_MAXSEG` of 536, until its padding is acknowledged. The entry then arrives, and the vote check is unchanged.
- **Cost:** A third connection and 20 KiB/s from each replica to each other, where the leader and each follower exchanged 40 KiB/s.
  An election can wait 2 s for a voter with better links.
- **Test:** `TestIdleLeaderOfAPairThatSendsNoLargeMessagesResigns` and `TestPairThatExchangesNoLargeMessagesCommitsSmallOnes` timed out without the fix.
  `TestEntryCrossesALinkThatLosesLargePackets` uses a real packet filter, and failed without the small segments.
