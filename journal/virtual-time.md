# Cluster tests in virtual time, and a concurrent CI

## The problem

`.ci/run` took 19 minutes, and tests failed on busy machines. The tests of five packages ran clusters on real sockets with the product's
timeouts, so a stalled thread caused an election. `make test` therefore ran two unit packages at once, and one system package.

## Where the time went

Release 0.3.0 on 16 CPUs of a busy machine, in seconds. All system packages ran at once, and in another run eight unit packages with the race detector.

| System tests | | Unit tests | |
| --- | --- | --- | --- |
| `faults` | 135 | `replica` | 117 |
| `console` | 120 | `api` | 92 |
| `recovery` | 109 | `consensus` | 52 |
| `schedules`, `deployment` | 88, 86 | `migration`, `datapath`, `client` | 43, 42, 40 |
| `datapath`, `lab` | 81, 78 | `cli`, `controller` | 31, 30 |
| `cli`, `isolation`, `conntrack` | 52, 44, 40 | Each other | Under 25 |

The system packages add up to 14 minutes, and mostly wait. Running them at once gave nearly all of the gain, and no test had to be shortened or dropped.

**Wrong guess:** that virtual time would be the main gain in CI. With the race detector, the tests of `consensus` take 157 s of CPU time,
much of it in TLS handshakes and in the heartbeats of the simulated minutes. Virtual time makes them independent of load, and fast without
the race detector: 4 s on tmpfs and 10 s on a disk.

## Results

Single runs, on a machine of 32 CPUs that other work kept at a load average of 30 to 140.

| Run | Time | Result |
| --- | --- | --- |
| `.ci/run` on 32 CPUs, with a warm build cache | 250 s | Passed |
| The same on 16 CPUs, at an earlier commit | 255 s | Passed |
| On 16 CPUs, with an empty build cache and no linter installed; 0.02% steal | 338 s | Three packages failed: two had been broken by other changes, and one showed a bug in rebalancing. |
| `make test-unit` on 4 contended CPUs, five runs of one commit, three at a time | 11 to 12 minutes each | All passed. One of three earlier runs had failed, on a race between resyncs that was then fixed. |
| `make test-system` on 2 contended CPUs | 15 minutes | All passed but the same two broken packages, which passed on 2 CPUs after their repair. |

The unit tests were not run on 2 CPUs, nor was `.ci/run` on 32 with an empty cache.

## Decisions

| Question | Choice | Others |
| --- | --- | --- |
| The interface | `tcp.Conn`, with `TryWrite`, `TCP_INFO`, the user timeout and a reset | A plain `net.Conn` made a prototype skip the code for slow and broken links. |
| The filter | Drops packets. The user timeout then ends the connection, and small segments pass a filter on size. | The former filter blocked the reader of a real socket. The kernel kept acknowledging, and a leader's fallback to small segments was blocked too. |
| Disks | Real files, and a hook before a read, an append or a snapshot's write | etcd's `wal` accepts no file system interface. A FIFO blocks in a system call, which stops the virtual clock. |
| The form of a test | `Simulate(t, testName)`, as in `net/http` | A closure would have indented 400 tests. |
| The clock's start | The real time | The year 2000 precedes the fixtures' certificates. |
| Processes | One child with one thread per test | See below. |

### The race detector crashes in a bubble

The first run with `-race` ended in `ThreadSanitizer: CHECK failed`. In Go 1.26, a timer that is already due runs on the goroutine that
touches it, and all timers of a bubble share one context of the detector (`unlockAndRun` in `runtime/time.go`, go.dev/issue/78156).

| Option | Result |
| --- | --- |
| Avoid timers that are due | Impossible: reading an overdue ticker is one. |
| `GOMAXPROCS=1` for the package | 157 s on one core for `consensus`, and tests in real time would starve. |
| A child process per test | 24 s. A hang or a leaked goroutine also fails only its own test. |

A forked child holds every descriptor of its parent until its exec. A test in real time that restarted a replica then failed with `EADDRINUSE`, in one
of 16 package runs. The tests' `Listen` now repeats that call, and `durable.Directory.Close` unlocks explicitly.

The children and the compiler first had niceness 10. Beside one busy loop per CPU that leaves a tenth of the CPU, so it is 5.

## What it found

- [rollback-outvotes-former-leader](bugs/rollback-outvotes-former-leader.md) had been seen once. It fails 20 of 20 runs in virtual time, and a fault of 60 s showed two more causes.
- [simultaneous-probes-miss-memory-clone](bugs/simultaneous-probes-miss-memory-clone.md), because all replicas tick together.
- A deferred snapshot never started if its timer fired at exactly the end of its pause. A real clock has advanced by then.

With stalls of up to 1.2 s, 60 seeds of two fault tests passed after these fixes.

## Limits

- A seed does not reproduce a run. Raft draws its election timeouts from `crypto/rand`, and the scheduler orders goroutines.
- A stall delays a host's packets, but its goroutines and timers keep running.
- The network has no bandwidth limit, loses no acknowledgment, and has no backoff of retransmissions.
- Tests that measure CPU time or memory, about 40 of `api`'s, stay in real time. Tests that call `synctest.Test` directly can still meet the detector's crash.
