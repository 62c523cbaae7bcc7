# paced-switch-finds-relay-slowly

A switch that reaches no voter needs up to one second for each relay that is cut off from the voters.

- **Status:** open
- **Found by:** an [independent check](../independent-check-relay-overload.md) of the pacing of attempts.
- **Symptom:** In virtual time, 200 switches reached 15 relays and no voter. With 5 relays cut off from the voters, a change took under 2 s. With 10 it took 5.6 s, and with 14 it took 10.6 s.
  The change was pending meanwhile. If the switches reach a voter, all three cases take under 2 s.
- **Cause:** After three relays have deferred it, a switch asks the voters, and then one replica a second (`agent/pacing.go`).
- **Fix:** None yet. Pacing only after a voter's deferral would end it. But while all voters are down, each switch would then ask every relay at once, which is [the load](../relay-overload.md) that the pacing prevents.
- **Test:** `TestKnownBugSwitchThatReachesNoVoterFindsACurrentRelaySlowly`, an expected failure.
