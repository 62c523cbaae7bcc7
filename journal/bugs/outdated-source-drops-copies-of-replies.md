# outdated-source-drops-copies-of-replies

The source of a migration drops its copies of the replies to connections that the target opened, until it has applied `migration begin`.

- **Status:** limit
- **Found by:** an independent checker of the promises, as 8 lost replies for a port that was changing hosts.
- **Symptom:** The guest on the target opens a connection. Its replies reach the target, and not the port's device on the source.
- **Cause:** The source's table does not bind the port to the target yet, so it imports none of the target's entries. Its stream or its disk is late.
- **Effect:** None on the guest that opened the connection, which runs on the target and gets every reply. The source gets the entries as soon as it applies the version.
- **Test:** `TestKnownBugSourceLacksEntriesOfTargetUntilItAppliesTheMigration`, an expected failure.

## Reproduction

The record of the first report was not kept, so it is an inference that it had this cause. Runs of 300 s on 0.3.0, with up to about 90 steps of moves and migrations each:

| Load and faults | Runs | Runs with lost replies |
| --- | --- | --- |
| Full load; the faults of the first report, in some without a restore | 6 | 0 |
| 30% of the writes; only cut links, stalled disks and failures of replicas | 3 | 2, with 3 and 2 reports |
| Few other versions; every packet checked | 12 | 0 |

In one of the two, the source was cut off from the controller for 6 s after `migration begin`. In the other, its disk stalled for 3 s. All five
reported replies had reached the target, and the first reply after the source applied the version reached both hosts. The checker samples a
quarter of the packets that reach one host, so it reports a few within about a second, as in the first report.

The checker means to excuse a step that a host has not applied. It takes the steps since the oldest version on the hosts that the *request*
passed, and so misses `begin` if only the source lacks it and any later version precedes the request. That is why runs with few other
versions showed nothing. With the reply's destination among those hosts, both records pass.

A search of three of the records for replies that reached no host found no other loss that lasted over 0.2 s after all hosts had applied a step, except behind a fence.

## Options rejected

By reasoning; none was built.

| Option | Why not |
| --- | --- |
| The source imports entries from the holder of a grant | A grant never expires on a cut-off host. A fenced host could then write entries, where today it can only read them. No guest would gain a packet. |
| The source delivers any tunnel packet that is marked as a reply | The sending host could bypass the ingress rules. |
| The target forwards nothing until the source has the version | A guest could not leave a host that has lost the controller. |

## A related window

By reading: after a plain move, the new host usually needs a grant for its pull, and asks for it once it has stored the delta. If it loses all
replicas in between, replies are dropped until it reaches one. No run showed this. Sending the grant with the delta would close the window, at the
cost of a lookup for each delta and a signature on the sender's goroutine.
