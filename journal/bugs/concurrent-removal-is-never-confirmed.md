# concurrent-removal-is-never-confirmed

A committed removal waited until its caller's timeout if a second removal followed at once while a voter was down.

- **Status:** fixed
- **Found by:** a hang of `TestConcurrentRemovalsLeaveMajority` on an overloaded machine.
- **Symptom:** `RemoveMember` stayed in `waitUntilMembershipStored` for 5 minutes. With a timeout, it reports an unknown outcome.
- **Cause:** Each voter was polled only until its first confirmation. Two of four had confirmed, one was down, and the second
  removal stopped the fourth before it answered. The first two then had the later change, which confirms the earlier one, but were not asked again.
- **Fix:** All voters are polled until the wait ends. A timeout in the test had only hidden the hang, and is removed.
- **Cost:** One call every 50 ms to each voter that has confirmed, while no majority has.
- **Test:** `TestRemovalIsConfirmedByALaterChangeOnVotersThatHaveAnswered`.
