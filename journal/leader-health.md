# One decision about a bad leader

## Problem

Four detectors could each depose a leader: for silence, for a missing commit, for missing echoes and for links that lose large packets.
Each read the engine's fields at its own point of a tick, and three had their own doubling timeout with its own rule for shrinking. Their
exceptions for each other were tested only on clusters, by writing to those fields.

## Decision

The engine builds one `health.Voter` for each voter in each tick. `health.Evaluate` maps that and its previous state to a verdict, without
a clock or a lock. The measurements and the wire format are unchanged, so replicas of 0.3.0 still take part.

The three timeouts became one. It doubles at any resignation, and halves after a healthy period of its own length as the leader.

| Rule for shrinking | Why not |
| --- | --- |
| At each fast commit, as the commit timeout did | Small entries commit quickly over a link that loses large packets, so a flapping link would cause an election every 3 s. |
| Every 30 s with intact links, in any role, as the links' timeout did | A follower learns nothing about how long its commits would take. |

The cost: a replica that resigned for one reason is slower to resign for another, during the first 6 s of its next leadership after one
resignation, and the first 186 s after five. Silence keeps its own short timeout, because that sets the failover time.

## Not done

The review proposed to derive everything from the times of the last small message, large message and stored entry. That would drop the
probes and the link reports. Replicas of 0.3.0 wait for both during a rolling upgrade. An idle leader would also learn of a broken link only
at the next large entry, and could not know whether another voter is better off ([link faults](replica-link-faults.md)).

The code did not shrink by the 200 lines that the review expected, for that reason. A table of 23 cases now checks each verdict and its exact tick, in 40 ms.
