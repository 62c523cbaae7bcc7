# Review of the package structure

## Problem and method

The packages were written in parallel, so duplicated logic was the expected defect. A model that wrote none
of them read the manual and the non-test code, except `console`, `flowtable`, `benchmarks/datapath`, the lab's
`checker`, `model`, `plan` and `profile`, and parts of `client`, `enforcement`, `protocol`, `packet` and four other
lab packages. Those and the tests were covered only by tools and searches.

| Tool | Result |
| --- | --- |
| Detector of equal runs of 6 lines | 82 pairs. The 60 longest are mostly generated code, import blocks and declarations of equal shape. It found none of the duplicates below, because each author had spelled the logic differently. |
| `deadcode` | 4 functions that nothing calls. It missed 2 exported methods that only tests called; a count of references found them. |
| Search for everyday words, `want` and `got`; list of the first word of every function name | About ten names and comments. |

## Fixed

| Finding | Outcome |
| --- | --- |
| `GET /v1/snapshot?stale=true` gave the CA's key to a revoked administrator token if the replica had missed the revocation. | Only a client on the replica's machine gets it; others get 403. A proxy on that machine defeats the check, and `docs/security.md` says so. |
| `pki` had its own atomic write. It did not sync the directory, although `Save` is documented as durable. | It calls `durable.WriteFile`. |
| Three readers and four writers of JSON files with `format_version`. | `durable.ReadJSON` and `WriteJSON`. |
| `netio` and `lab/udpbatch` each defined `mmsghdr`, the socket address and `UDP_SEGMENT`. | Package `mmsg`. |
| `TCP_USER_TIMEOUT` and `SO_MEMINFO` were each written twice. | Package `sockopt`. |
| Two timerfd wrappers. | `lab/clock` uses `rawio.Timer`. |
| Six percentile computations with two definitions of the rank. | Package `percentile`, nearest rank. The API and the lab's report are unchanged. A benchmark's rank can fall by one sample. |
| The test for a held restore existed three times, and the controller's protocol numbers twice. | Both are in `intent`. |
| Four unreachable functions in `lab/cluster`, two methods only for tests, nine needlessly exported names. | Removed or unexported. |
| Nine files in `api`, `cli`, `consensus`, `intent` and `policyfile` had a second job. | Split. |
| The comments of `durable`, `netio`, `packet`, `pki` and `rawio` were in arbitrary files. | Moved to `doc.go`. |
| `test/roofline` was a measurement program. | Moved to `benchmarks/roofline`. |
| `bulletin.Board`, `hasForgotten`, `handOverLeadership`, `theirs`. | `topiclog.Log`, `lacksAcknowledgedState`, `transferLeadership`, `remote`. |
| No fuzz target for the intent snapshot, the log entry, the log record and the witness. | Added. Runs of 5 to 20 s (3,000 to 95,000 inputs) found nothing. |
| The architecture page said that a test forbids clock reads. None did, and the import rules omitted nine packages. | The test checks both, and the independence of the lab's frame codec. The page lists the missing packages. |
| `docs/security.md` used `fabricctl token delete`, which does not exist. | `token revoke`. |
| `docs/guarantees.md` named one of the three undetectable rollbacks of a switch's store. | It names all three. |
| Roles, quotas, retention, preconditions and the commands to join, back up and restore were each on two pages. | One page each, with links. |

No stored or wire format lacked a version. The bodies of peer calls rely on that of their connection.

## Left as it is

| Finding | Reason |
| --- | --- |
| `lab/udpbatch` and `netio` keep separate send and receive loops. | The switch never blocks, drops on a full buffer and uses GRO. The lab must block rather than lose a packet, and needs one kernel timestamp per datagram. One implementation would put those options on the packet path. |
| Each reader of user input removes the byte order mark itself. | Each is one standard library call. |
| The retry loops of `client`, `agent` and the lab. | They use `backoff`, and differ in what they retry. Two polling loops, in `testutil` and `lab/cluster`, differ in how they fail. |
| Five cluster fixtures: `peertest`, `controllertest`, `clustertest`, `testbed` and that of `test/deployment`. | Each starts another layer: transports, replicas in one process, programs on loopback, hosts with TAP devices, installed packages. |
| `flowcache` and `conntrack` each have a chained hash index. | Their records, eviction and storage differ, and both are on the packet path. |
| `admission` and `reconciler` each decay a load exponentially. | Two lines each. |
| `DecodeSnapshot` checks the references between records, but not the offsets inside history and idempotency chunks. | The snapshot file and the backup archive have checksums. The fuzz target covers decoding and encoding, not reads of the history. |
