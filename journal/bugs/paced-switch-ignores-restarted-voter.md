# paced-switch-ignores-restarted-voter

A switch that all voters had deferred did not dial them again after their restart until it had tried every relay.

- **Status:** fixed
- **Found by:** an [independent check](../independent-check-relay-overload.md) of the pacing of attempts.
- **Symptom:** In virtual time, 15 relays were cut off from the voters, which lost their quorum and then restarted. The switches caught up 6.3 s after the first commit.
  Their commit proofs were as late, so they could not have kept a rolled-back voter from leading.
- **Cause:** The switch counted the voters' deferrals. The count outlasted the deferred connections, and each paced attempt went to an untried relay first.
- **Fix:** The switch remembers which voters have declined it, and forgets one whose connection fails.
- **Cost:** A voter that is down is dialed with the usual backoff, as in a cluster without relays.
- **Test:** `TestSwitchesRedialRestartedVotersWhileTheRelaysDeferThem`.
