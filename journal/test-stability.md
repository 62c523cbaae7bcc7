# Test stability

A CI run must fail only for a defect. The tests that use goroutines, timers, sockets, processes,
namespaces or Chromium were read for outcomes that depend on scheduling, randomness or the
environment, and then repeated on two cores of a heavily loaded machine.

## Changes

| Problem | Evidence | Change |
| --- | --- | --- |
| `go install PACKAGE@VERSION` queries the module proxy even with a full cache, so one failed request fails `make lint`. | It fails in a network namespace without a route. | `.ci/run` puts the module cache first in `GOPROXY`, and lets npm prefer its cache. Both steps now succeed in that namespace. |
| The consensus tests ran `cp`. Until its exec, the child holds every directory lock and listening socket, which parallel tests close and reopen. | Reading | The copy runs in the test's process. |
| The test switch failed its test if the cleanup closed it between two reads. | Reading | `Receive` returns the error. |
| The lab repeats one request in 50, and drew it from an unseeded generator. About 9% of 3 s workloads had no repetition, and so could not expose the build that ignores idempotency keys. | 0.98^120 | The generator is seeded. Seven of the first 100 changes are repeated, the third first. |
| The console could render a page twice after a navigation, which erases its inputs. | Reading | A superseded refresh is dropped. |
| `compiler`, `intent`, `lab/profile` and `tablestore` took 37 to 60 s each under the race detector, but start no goroutine. | CI log | They run without it, in 6 to 9 s each. The machine's load differed between the two runs. |

The seeded generator is the only change that affects a fault test. No limit, timing, workload,
workload seed or assertion of one changed.

## Wrong guesses

- golangci-lint's cache holds absolute paths, so results from a deleted checkout might escape their
  `nolint` comments in the next one. Two successive clones did not reproduce that on one package.
  Each checkout has its own cache anyway.
- A fast machine might hide the "wipe on reconnect" build, because a resync takes about a
  millisecond. The wipe precedes the dial, so it lasts for the whole partition.

## Repetitions

Some runs stopped the whole process tree with SIGSTOP for 0.2 to 3 s every few seconds. Two of
three such runs of `test/deployment` failed, and no other run did. In both, `nsenter` did not exit
within 180 s: once after its script had printed all of its output, and once in a script that runs
none of our programs. `nsenter` stops itself when its child stops, and stays stopped unless it gets
a later SIGCONT. That was reproduced with `sleep` as the child, and is the probable cause; the
process states of the two failed runs were not recorded. The test itself sends no SIGSTOP.

| Tests | Passed runs |
| --- | --- |
| `test/recovery` | 32 |
| `test/lab`, more than half of them only the sharded or replay tests | 25 |
| `test/cli`, `test/datapath`, `test/console`, `test/deployment` | 9, 8, 6, 6 |
| `test/faults` | 4 |
| `agent` tests that depend on backoff jitter or the order of replicas | 1,046 to 7,106 |
| `consensus`, `replica`, `reconciler`, `controller`, `api`, `peer`, `vswitch`, with stops | 4 to 32 |

The six packages with clusters other than `test/faults` also passed once with a minimal environment,
umask 077, 1,024 descriptors and ignored signals, in a tree without git metadata that belonged to
another user and was reached through a symbolic link.

## Remaining risks

- So few runs of the system tests cannot exclude a failure rate of a few percent.
- A stall longer than one of the product's own timeouts can fail a step that is not retried, such
  as the removal of a replica (3 s) or one request to `/readyz` (2 s).
- A broken build that shows no violation runs again with three times the duration, up to 81 s.
- `TestUnwitnessedRollbackIsReportedAfterwards` skips itself after an election during its setup.

## A reset that looked like a close

`TestRestartIsNotADuplicateAndOnlyAnUnclosedStreamSetsTheDetail` failed one of five CI runs. A 60 s wait in the same package had been seen
once before and was attributed to load, which was the wrong guess. The log showed `write: connection reset by peer` for the host that never got
its detail, and `read: connection reset by peer` for the other. Linux reports a reset to one system call. After a heartbeat's write had
received it, the read returned 0, and the replica counted the stream as closed deliberately. The defect was the product's. The connection now
remembers a write's reset and reports it to the reader.

## After the speed work

The tests that came with standby connections, prepared transactions, flooding lanes and the new table store were read in the same way.
All packages were then repeated for 45 minutes on eight cores, at load averages of 10 to 100, while the code was still changing.

One run failed. `TestOnlyTenantTokensPayForTheHostsOfAWideNetwork` registered hosts at fixed addresses in 127.200.0.0/16, and the
fixture's own host has an address in a random one of 254 blocks. The two collided when the fixture drew block 200.
`TestSearchFindsNoRouteWithUnchargedWork` used the same helper. The addresses now come from the fixture's block.

| Tests | Passed runs |
| --- | --- |
| Each unit package except `compiler` and `intent`, with `-race -shuffle on` | 14 to 18; 6 for `runner` |
| `compiler`, `intent` | 6 each, and the fork and preparation tests of `intent` once with `-race` |
| `controller`, `api`, `consensus`, `replica`, with stalls of 0.2 to 2.5 s injected into the consensus engine | 4 each |
| `admission`, `enforcement` | 400 each |
| The standby, stall and redirect tests of `agent`, which depend on backoff jitter | 300 |
| The new tests with sockets in `reconciler`, `transport`, `replica`, `consensus`, with `-race` | 120, 40, 30, 30 |
| `test/recovery`, `test/schedules`, `test/lab`, `test/faults` | 9, 9, 8, 7 |
| Each other system test package | 5 or 6 |

Some tests of `intent` now use a fork beside its origin, but `make test` runs that package without the race detector. In CI, only the
tests of the packages above it, such as `replica` and `api`, check forks for data races.

## A slower CI machine

CI failed on a machine that took 1,725 s for a run of 942 s elsewhere. The failing test showed a product bug,
[slow-preparation-exceeds-commit-timeout](bugs/slow-preparation-exceeds-commit-timeout.md). Fixing only that would not have been enough.
Runs on four CPUs, half of them with two busy loops beside them and all with `GOMAXPROCS=8`, took about as long per package as that CI run:

| Tests | Passed runs | Seconds per run |
| --- | --- | --- |
| Unit tests with `-race`, eight packages at once | 2 of 8 | 338 to 422 |
| The same, two packages at once, with the fixes below | 8 of 8 | 486 to 580 |

The gain of each change alone was not measured.

- Eight packages ran eight tests each, and many tests run a cluster. Peer connections then timed out, and five replicas needed over a minute to become
  voters. That failed five tests of `consensus`. `make test` now runs two packages at once.
- Four tests took a timeout or a lost quorum of a single attempt for the answer. They now repeat that attempt.
- In `client`, a readiness probe left a connection in the pool, and `net/http` repeats an aborted request on a reused connection.
- Three tests of `test/datapath` failed on a machine with `arp_ignore=1`, which new namespaces inherit. No other system test failed in four runs.

Ten of eleven later runs of the unit tests passed. The other failed two tests of link faults. In one, a recent snapshot transfer probably counted
as an intact link, so the test clears those times. In the other, the leader briefly heard no majority, and the follower that sends no large
packets won the election and appended its large proposal. Nothing committed until the test ended: its filter, unlike a real link, also blocks
the small TCP segments to which such a leader falls back. That test now starts again after an election.
An independent check noted that tests which repeat an attempt still catch a permanent regression, but can miss an intermittent one.
