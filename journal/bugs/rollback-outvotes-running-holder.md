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
  `TestWaitForLongerLogIsBounded`. `TestRolledBackLeaderDoesNotOutvoteRunningHolder` runs the check's six rounds, and lost a
  command in 4 of 5 runs without the fix.

## The check's script

Its set-up raced with the leader's link probe, so it often failed with 503 before any rollback. It cuts the link after the first
packet above 1,200 bytes, and expects that to be the entry. But the leader also sends a 10 KiB probe every 250 ms.

The set-up alone failed in 3 of 25 rounds on a8ef4fa and in 2 of 25 with the fix. Each time the packet was the probe (10,319 bytes)
and not the entry (8,069). On a8ef4fa the script ends at the first loss, whereas a pass must win the race six times. With the
trigger limited to 9,000 bytes it lost nothing.

While two replicas that heard only each other sent no large probe, the unchanged script passed 3 of 3 runs. That caused
`short-probes-keep-unusable-leader`, whose fix sends 10 KiB every 500 ms, so the set-up can lose the race again.
`TestRunningHolderOfUnannouncedCommitIsNotOutvoted` runs its six rounds on real processes with the same packet
filter, and repeats a round whose set-up fails. With the programs of a8ef4fa, the revoked rule returned.

With packet sizes recorded, the set-up failed in 1 of 28 rounds. The first large packet was then the padding (10,319 bytes, on its own
connection), and the entry (8,073) was dropped, so 503 was correct. The test's filter now learns the padding's port and ignores it.
It repeats a round only if the revocation is still not confirmed, as after an election on a stalled machine.

## Independent review of the Go test

A check that was independent of both compared `TestRunningHolderOfUnannouncedCommitIsNotOutvoted` with the script. Verdict: the script's set-up is
wrong, because padding can precede the entry, and the test is as strict about the loss.

- **Equal:** real processes, no witness, the cut after the entry, six rounds with a confirmed revocation, and failure at the first loss.
- **Stricter:** all three replicas must have the revocation, and the next version must exceed the saved one, which the script only prints.
- **Different:** the holder is the later follower, only the log and the end mark are rolled back, and the dead leader's sockets expire instead of being killed.
- **Looser, only about availability:** an unconfirmed revocation repeats the round, up to 18 attempts in all, and each replica has 60 s to become ready instead of 30 s for all.
- **Measured, one run each:** the test passed on the unchanged product. With `awaitsLongerLog` disabled, it failed because the revoked rule returned.
