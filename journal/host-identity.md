# Which machine an acknowledgment speaks for

## Problem

"Enforced" rested on acknowledgments by host id. On release 766c48d it was wrong whenever another machine had, or once
had, that id: a second enrollment under a running host's name, a clone, a decommissioned host that booted, a machine
that a restore forgot, a table of a lost commit, and a rolled-back table store. `test/recovery/machines_test.go`
reproduces each on the real programs.

## Decision

A machine is a host id at a tunnel address. The replicated state holds two lists about machines.

- A **tombstone** says that an operator declared a machine stopped. It is the only licence to empty a table.
- A **verdict** (`diverged`, `duplicate`, `unregistered`) keeps versions pending until an operator acts.

Verdicts are committed, because the replica that saw the evidence may fail. They take no version: a version would
appear in no client's history, and would disturb the numbering just when a divergence is being examined.

## Options rejected

The first four were ruled out by bounded model checking before any code, and are cases in the unit tests. The others
were rejected by reasoning. None was measured.

| Option | Why not |
| --- | --- |
| Empty the table of any unregistered machine | A lagging replica, or a restore, then flushes a rightful switch. |
| A tombstone without a version | It also matches the same machine after it enrolled again. |
| Two process ids prove a clone; or three replies in any order | A restart with a delayed Hello looks the same. |
| Obey every "outdated" reply | A delayed reply, or one from a lost history, stops a current switch. |
| Let `enroll` carry the declaration | The holder of a join token does not know whether the other machine runs. |
| End an `unregistered` verdict at the enrollment | `enroll` only writes files, and the old process may still run. The verdict ends when a registered switch synchronizes from that address. |
| List every machine that dials from a wrong address | One mistyped flag would make the whole fabric pending. It is listed once another machine has acknowledged a later version for the host. |
| Ask the other replicas about each new stream | Two calls per switch in a reconnect storm. The exchanged stream states carry the process id, and only a mismatch starts a probe. |
| Keep an outdated table for a resync by difference | The next restart, or a lagging replica, would put it back in force. |

## What went wrong on the way

- The first repair of a damaged `addresses.json` reported success, but the agent had started without replica addresses
  and never dialed. The repair now passes them on.
- The first probe asked another replica for "the host's switch". A lagging replica could answer with the machine at the
  former address, which made its replacement a duplicate. The probe now names the address.
- A flipped bit in `node.pem` can leave a well-formed certificate of another host id, for which the store is discarded.
  The switch verifies the signature before it trusts the id. The enrolled tunnel address has a checksum for the same reason.

## The release of a restore

Whether a release disconnects a port depends on the switches' tables, so the API checks it before the proposal. The
tables hold no port names, so a port created after the backup is shown by id, IP and MAC. A switch that does not answer
does not block the release: lost machines are a common reason for a restore.
