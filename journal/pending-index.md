# An index of pending versions

## Problem

Release 0.3.0 had two structures for one question, and both grew with span × changes.

| Structure | Cost | Seen as |
| --- | --- | --- |
| A backlog entry in the tracker for each host and change | 1.1 ms per change at 10,000 hosts, on the applier's path, under the lock that every acknowledgment took | 10,000 `port_create` in one such network had not finished after 155 s. |
| The pending list, which replayed the history's spans under the state's read lock | O(span) for each version since the oldest applied one, and a merge of all tenants' archives for each step | After a zone was away for longer than the history, one `/metrics` or `/v1/hosts` delayed all changes by 18 and 29 s. The scan went on after its client had left. |

Each wait also listed and sorted its whole span under that lock: 256 kB for one version of the largest network.

## Options

| Option | Why not |
| --- | --- |
| Take each host's oldest pending version from its backlog | It keeps the backlog. It was also the first design, and [omitted versions](bugs/pending-list-omits-awaited-versions.md) that await earlier ones. |
| Let the publisher feed the tracker from the update logs | The publisher runs behind the state. A query that sees version V and misses a host that joined at V answers "enforced". The model finds it (`DESIGN_QUEUE_AFTER_UNLOCK`). The update logs are also trimmed by size, and index only local streams. |
| Pass an immutable view of each changed span | Every join then copies the span under the state's lock: 256 kB, up to 500 times a second in a scale-out. |
| Keep a count of hosts per change | Each acknowledgment must then find its changes: 40 networks per host. |
| Always scan for the version after the last completed one | Every slow host in turn ends a pass, so a change costs O(span²). The scan aims at the lowest awaited version instead. |
| **A copy of the span intervals, a log per network and one scan per span** | Chosen. The copy costs about 70 MB at 1.2 million ports. |

[The manual](../docs/development/status.md) describes the result. Three decisions in it:

- **The state still defines a scope.** Tenants' scopes and the narrowing of earlier versions stay in `intent`. `State.ListRequirements` remains as the definition that tests compare with.
- **A restarted replica fetches the log from its peers.** The history keeps 100 s of the region, and a zone can be away for longer. Making the log replicated state would let one dead host grow every snapshot. Storing it on each disk would also cover a restart of all replicas, but those then know no acknowledgment of the absent hosts either.
- **A second scan over the local hosts decides when to report.** A fixed delay would add to every wait, and reporting at once would triple the reports at 300 changes/s.

## Measurements

MEASUREMENTS

## Wrong guesses

- **The first read of the oldest versions searched each host's networks.** With 120,000 networks pending, that was 400 ms of cache misses for 30,000 hosts on a busy machine. One pass over the spans with a pending version took 185 ms there, and costs nothing when none is pending. A read of under 256 hosts still searches.
- **Merging pages into a thinned log would have made "enforced" false.** A change that one network's log has dropped leaves the index when its other networks finish, and the page then declares that range complete. This was found by reading. A thinned index fetches no page.
- **`/v1/status` counted one page of hosts,** so at most 20,000. It was found while replacing that read.
