# one-lagging-relay-keeps-its-switches

One of two relays kept its switches for as long as it lagged, although the other relay and all voters were current.

- **Status:** fixed
- **Found by:** an [independent check](../independent-check-relay-overload.md), by reading. It was not run on a cluster.
- **Symptom:** With two relays and at least 3,000 switches, `areRelaysLagging` was true if the one with more switches lagged. A slow link or processor of one machine would thus leave half of the hosts pending.
  With more relays it needs a relay that has several shares, as after a restart of the others.
- **Cause:** The rule compared only numbers of switches, and did not need several relays to lag.
- **Fix:** At least two must lag. If the move overloads the other relay, both do, and the switches stay.
- **Cost:** Two overloaded relays can move switches until both lag.
- **Test:** `TestRelaysLagTogetherOnlyIfTheOthersCannotTakeTheirSwitches`.
