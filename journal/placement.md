# Which switches move

## Problem

At 15,000 hosts, six replica faults caused 79 resyncs of switches that belonged to healthy replicas ([the run](region-recovery-runs.md)). Under CPU overload,
one run had 8,528 redirects. Relays add a third need: a voter should serve a switch only when no relay can.

## Causes

| Cause | How it was found | Change |
| --- | --- | --- |
| The lab named the wrong replica. An emulated host gave a resync to the socket that had last returned data, which can be its standby. | Reading the emulator. The earlier guess was that the checker placed resyncs before the fault. | The agent names the resync's replica. |
| Returns stopped at the tolerance of an eighth. The rest then counted as residents, so each fault left an imbalance that a later one tipped over. | Reading the planner | Returns continue until the counts are equal. For a minute after its failure, a replica gets no other switch. |
| A switch that declined its redirect was asked every 5 s, and held one of 128 slots meanwhile. With a tenth declining, that allows 256 moves a second. | Arithmetic | Each displaced switch is asked once, and completed redirects raise the quota. |
| Overload made a cycle: a lag, a failover, redirects in the next quiet moment, another lag. | Reasoning from the run | A lag after redirects doubles the next wait. In a simulated cycle, 5 minutes have 7 rounds. |

The limit on residents also assumed few replicas: with twelve, a thirteenth would have got no switch, because no replica exceeded the mean by a seventh.

The changes were not measured one by one in the lab. `placement`'s tests simulate each with up to 15,000 switches and 24 replicas.

## Relays before voters

| Option | Why not |
| --- | --- |
| List only the relays to the switches | A switch dials a former member after 3 s, so the loss of all relays would miss the 2 s bound. |
| A voter defers every switch for a second | It needs no change of the switch, but a host that reaches only voters pays that at each failover, and a storm overflows after that second. |
| A voter refuses while relays have room | A host that reaches no relay would never be served. |
| **The list marks the voters as fallbacks, which the switch stores** | Chosen. Only the switch knows which relays it reaches. |

After a cold start the voters are current before the relays, and would admit every waiting switch. So a voter that hears a relay defers switches for its first 3 s.

A voter has no lower limit of switches when relays exist. Three voters carry 30,000 hosts, so a refusal would only turn a slow cluster into one that enforces nothing.

A first run with three relays and 9,900 hosts still had 8 unrelated resyncs. Each of the five that were inspected was a switch on a voter that had declined its redirect, because it had
moved within a minute, and that followed the next one during another fault. A switch now always follows a redirect from a voter to a relay.

The next run had 2 of them in 20,004 resyncs. One switch had not followed the redirect right after its Hello, and was asked again a minute later, during a fault.
The other returned to its relay 5 s after the rest, in place of one that had declined. So a voter repeats such a first redirect after 5 s, and returns end at a
deficit of a 128th.
