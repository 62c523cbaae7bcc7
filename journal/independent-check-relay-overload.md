# Independent check of the changes for overloaded relays

The check covers the controller, the agent and the lab from 5a7ffdf0 to 2861af12. Its author wrote none of that code. It found no false "enforced", lost commit, undetected clone or data race.

## Findings

| Finding | Status |
| --- | --- |
| [failed-pebble-rotation-ends-replica](bugs/failed-pebble-rotation-ends-replica.md) | Fixed |
| [paced-switch-ignores-restarted-voter](bugs/paced-switch-ignores-restarted-voter.md) | Fixed |
| [one-lagging-relay-keeps-its-switches](bugs/one-lagging-relay-keeps-its-switches.md) | Fixed |
| [paced-switch-finds-relay-slowly](bugs/paced-switch-finds-relay-slowly.md) | Open |
| An external `packet_loss` also excused failed status reads, further handshakes and resyncs. | Fixed |
| An external partition could hold most voters, which suspended the time bounds. | Refused now |
| Drops on the device of a machine without real switches explained lost packets of tenants. | Fixed, without a test. Those of any other shard still do, up to 1% of the packets. |
| The schedule of seed 920013 reported `writes_resume` in 3 of 4 runs. After an undetectable rollback, one voter had discarded its diverged log, and another had a damaged `ca.pem`. Refusing writes is correct then. | A false alarm. `IsMajorityLostToDivergence` needs a status, which a replica without a log cannot give. It was not widened. |

Two properties remain by design. Several relays that lag and hear the leader keep their switches without a time limit. And nothing bounds the delay of a clone's probe while thousands of reports are late.

## Runs

All ran on one busy machine, so none gives a latency figure.

| Run | Result |
| --- | --- |
| The upgrade from 0.3.0, and 27 reproductions of earlier bugs in these areas | Passed |
| 190 schedules (seeds from 910001 and 940001), half with relays | One crash, the first finding |
| 24 schedules with the race detector (seeds from 930001) | No violation or race |
| `rolling-restart`, `disks`, and `partitions` with 3 relays, with the race detector. 200 hosts, of which 194 emulated, and time bounds times 10. | No violation or race |
| `random-faults` with 2 relays and `silent-failure` with 6, on 60 real switches with exact bounds | No violation |
| Both relays with hung syncs, and 24 large transactions | Each following change took under 0.2 s. After 30 s the relays were `storage_failed`, and the voters had their switches. |
| In virtual time, switches that reach only one of 15 relays, or only one voter | Within 2 s, and within 5 s after an outage of 20 s |
| In virtual time, 5, 10 or 14 of 15 relays cut off from the voters | Within 2 s |

## Read without a finding

| Area | Why it holds |
| --- | --- |
| Paced resends | Each part reads the state when it is sent, and later changes follow it in order. A replica counts a peer's report as complete only after the last unclosed stream. |
| No complete table after a silence | A resend includes the tables of silent replicas, and any loss causes a resend. |
| Commit proofs of switches that stay | A relay says so only while it hears a majority, which shares a voter with every quorum. Its proofs are in its own calls and in its responses. |
| The event loop | A short read has emptied the socket, and a full one or a hang-up returns the socket to its goroutine. |
| Storms and withheld heartbeats | Both delays are bounded, by 500 ms and 250 ms. |
| Placement by speed | It only redirects, and a switch keeps its stream until the target is current. |
| Scans | The three callers encode or copy each record at once. |
| Span increments | Every write of an interval is logged, or covered by a copy of its span. The log's format is unchanged. |

Power loss was not injected beyond what the lab's `disks` profile and the schedules do.

## Changed checks

| Check | Verdict |
| --- | --- |
| `IsMajorityLostToFork`, `listOverwrittenCommits` | Accepted. They apply only after a whole-disk rollback and while no write succeeds, and each write that they name must still pass `isLossUndetectable`. They are wider than their names: the metric also counts a switch's proof, so a holder that merely lags can count as a second history. |
| `TestBatchesOfFloodingTenantsStayWithinTheirShare` | Accepted. It skips the first minute, but its margin is 1 s in ten minutes instead of one. The former case passes too, with 10 s of at most 13 s. |
| `TestLargeWritesDoNotFollowAStallAtOnce` | Accepted. Its former cost and pause still pass. The other changed bounds in that file are stricter. |
| The schedules' quarantine check | It works. With `isQuarantined` always false, 1 of 60 seeds (920039) reported it. That is too rare for CI, where the `address-handover` profile catches this defect. |
| `--external-fault` | Narrowed as above. `TestExternalFaultExcusesOnlyWhatItDeclares` covers partitions and packet loss, also falsely declared ones. `power_loss` has no end-to-end test. |
