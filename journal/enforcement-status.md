# Enforcement status without Raft

Since 0.4.0, [an index](pending-index.md) replaces the backlogs. The exchange and the floors are as described here.

## Problem

At 300 changes/s the switches send several thousand acknowledgments a second. Through Raft they would
multiply the log's write rate by ten or more. Yet any replica must answer two questions: whether a version
is enforced, and which version a switch has applied. The second answer must never decrease.

## "Enforced" needs no agreement

An acknowledgment says that a version is durable on the switch. That stays true, so one replica's
knowledge is a lower bound however stale it is. The ways to get it wrong are elsewhere:

| Mistake | Prevention | Test |
| --- | --- | --- |
| Taking the version in a Hello as applied, though the table is damaged or not yet in force | Only the acknowledgment of the delta in flight counts | `TestRefusedSwitchGetsNoDelta`, `TestOnlyDurableAcknowledgmentOfDeltaInFlightCounts` |
| Counting a version that is only in the switch's memory | A store error keeps the host pending | the second of those |
| Forgetting a cut-off host whose ports were moved away, after a restart or a log compaction | Span intervals are replicated state; a committed command prunes them | `TestEvacuatedHostStaysPendingAcrossPruningAndRestartUntilDecommissioned` |
| A change that alters no entry is enforced at once, although its predecessor is pending | A version affects every network that it names | `TestEveryReplicaListsOnlyAffectedPendingHosts` |
| A stale replica gives an erased switch a table older than one that it acknowledged | ReadIndex first, also for a switch below its known version | `TestStaleReplicaCatchesUpBeforeServing` |
| The old process acknowledges after the tunnel address changed | Applying the change detaches the stream under the same lock | `TestNewStreamAndChangedRegistrationEndTheOldStream` |
| After a restore, a switch holds segments that the backup's spans do not list | Every host owes the restore version | `TestRestoreHoldsSwitchesUntilReleased` |

## A monotonic applied version

Options, in the order in which a counterexample removed them:

1. **Report what a majority holds** (the starting design). Replicas A and B hold 9, and A reports it.
   C holds 7, knows that a majority has at least 7, and reports 7. Holding is not enough: C must also
   read from a majority.
2. **Quorum read with write-back.** A and B hold 9. B restarts with empty memory. C reads from B and C and
   reports 7.
3. **A restarted replica first copies from a majority of the others.** Correct, but with one of three
   replicas down, every answer after a restart is null for as long as that lasts.
4. **Floors** (chosen). Whatever a replica has forgotten is at most the version that was current when it
   started. So its reply counts for a host once the highest reply has reached that version. Connected
   switches pass it within one empty-delta interval. A membership change raises the floor in the same way.

The cost: a switch that has been down since before a majority of the replicas restarted is reported as
null. The quorum read happens only for replies that contain applied versions, so a wait that ends in
"enforced" sends no message.

`TestConfirmedVersionNeverDecreases` draws restarts, replacements and lost messages. It fails without the
floors and without the write-back. It did not notice a floor from an earlier membership being accepted,
because that needs a cluster that shrinks; `TestFloorOfAnEarlierMembershipDoesNotCount` is that case.

## One report for each change

Forwarding each acknowledgment at once costs two writes and two wake-ups per switch. A fixed batching
interval would add its length to every wait. A replica knows which of its own switches a change awaits, so
it reports when the last of them has answered, or after 10 ms if one is silent.
