# Failover

## Problem

Raft noticed a paused or disconnected leader after 400 to 750 ms. After a kill, the followers see the closed
connections up to 75 ms apart, so the first pre-vote often met a follower that still had a leader and ignored it.
The targets for the slowest change are 150 ms after a kill, 500 ms after a silent failure, and 120 ms during a
rolling restart.

## Options

A prototype on 766c48d, with 2,000 switches on one processor each, at 1,500 changes/s. Slowest change in ms:

| Variant | Kill | Pause or cut |
| --- | --- | --- |
| 766c48d | 203 to 328 | 1,316 to 1,505 |
| Raft tick of 15 ms, staleness limit of 300 ms, hedging | 166 to 241 | 341 to 487, for 0.7 cores more |
| Tick of 20 ms and a standby stream per switch | 92 to 240 | 233 to 413, but 1,232 once |

A shorter tick was not adopted. It also shortens the leader's quorum check to 120 ms, less than one TCP retransmission
timeout, and triples the heartbeats. The tick stays 50 ms, and instead:

- A follower suspects the leader after five ticks without any message, and asks for pre-votes. One follower's lost
  packet therefore changes nothing. The timeout grows to twice the longest recent stall of the leader or the follower
  itself, so a machine that is short of CPU falls back to Raft's timeout.
- A follower keeps a pre-vote that it had to ignore, and answers it when it gives up the leader. The first candidate no
  longer waits 10 ms for the others.
- A stopping replica moves its clients, then its switches, then its leadership.

## First results

32 cores, 2,000 switches on two processors each, stores on tmpfs, `sustained` at 1,500/s through the client's queue,
with the four faults 4 s apart. No run had a violation or a failed change. Both sides have the client's and the
switches' hedging. Slowest change in ms:

| Build | CPU steal | Median before any fault | Kill | Its return | Follower paused | Leader cut off | Leader paused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before (0c655af), one run | 9.9% | 65 | 734 | 299 | 965 | 1,409 | 1,341 |
| After | 6.1% | 43 | 473 | 608 | 794 | 1,054 | 1,305 |
| After, `GOGC=300` | 0.3% | 34 | 340 | 723 | 552 | 862 | 492 |
| After | 0.1% | 29 | 439 | 625 | 585 | 938 | 618 |
| Final | 0.4% | 3.4 | 243 | 548 | | 818 | |
| Final, `--switch-processors 1` | 0.1% | 2.9 | 174 | 352 | | 649 | |

These builds missed the targets for a kill and a silent failure. The steal differs too much to state a gain. The rows "After"
had the publication in parts that [was then removed](replica-runtime.md). "Final" has replicas on eight processors and
cheaper switches. The slow change after the killed replica's return was unexplained, as was the cost of a cut beyond the
election, which came about 0.3 s after it.

A rolling restart under `benchmarks/queue`, with 2,000 switches, no packets and
1,500 changes/s, had a slowest change of 71 ms and no failure, in one run.

Needless elections, each for ten minutes on 8 cores at a load average near 100:

| Setup | Elections |
| --- | --- |
| Real programs, idle, 1% of all packets dropped (5,556) | 0. Six switches changed their replica six times in all. |
| One process, 9,975 proposals; each read delayed by up to 20 ms, and 1% by 220 ms more | 0 |

The kernel had no netem, so jitter and loss were not applied together to real packets.

## Second round

Each change's times were merged with the logs of all replicas and switches. 32 cores, 2,000 switches, stores on tmpfs,
1,500 changes/s. Each row is one run of `silent-failure` whose faults were replaced by these, about 5 s apart. No run had a
violation or a failed change. Slowest change in ms:

| Build | CPU steal | Two kills | Their returns | Leader paused | Follower paused | Leader cut off | Follower cut off | SIGTERM and return |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Huge pages, a faster applier and start | 0.5% | 120, 156 | 69, 66 | 343 | | 584 | 499 | 69 |
| And standby connections | 10.8% | 151, 144 | 142, 82 | 1,256 | | 574 | | 73 |
| And the fixes below | 0.4% | 81, 106 | 30, 103 | 353 | 332 | 354 | 298 | 39 |

The last row meets the targets. Its lab also installs a partition faster, in 200 ms instead of 300. The rows differ in more than one change.

- After a kill, the kernel takes 50 to 95 ms to close the sockets, and closed the peers' last in three of the four cases examined. The
  election takes about 13 ms. Duplicating the peers' descriptors so that they close first was rejected: the switches would still wait.
- The cut seemed to cost 250 ms more than a pause. The first guess, the lab's slow installation, was wrong. One follower had been paused
  3 s earlier, had taken that for a lack of CPU, and had fallen back to Raft's timeout. A delay of a second or more no longer counts.
- The slow changes after a return came from switches that were rebalanced to a replica that was still replaying. The 1,256 was one
  switch, presumably without a standby after such a move. A switch now moves only when its target is current.
- That replay took 2.6 s, because compression had hidden large transactions from a bound in bytes. Their operations now count.
- A leader whose input alone was lost kept its followers until Raft's quorum check, 400 to 800 ms. It now applies the followers' timeout to
  the majority. That case was not timed.
- The return of a paused leader delayed one batch by 180 ms, which is unexplained.

`reference --scale 0.01 --duration 10m --no-host-churn` with `--jitter 20ms --loss-percent 1`, on 8 shared cores, had no election and
one suspicion. Its 20 switches changed their replica six times in all.

## Elections that never ended

At a load average of 150, with the race detector, most tests of a cluster timed out after 60 s. A message took 1 to 2 s, so
every round of votes outlasted the timeout of 400 to 750 ms. Without a quorum, each replica also made a TLS handshake with
each peer every 200 ms for evidence. A slow disk has the same effect, because a round needs two syncs in series.

Raft's clock now runs at half the rate after each election beyond the second in a row, down to an eighth. Heartbeats keep their
rate. A peer that was already checked is called again only after eight times the last call's duration.

| The leader is killed while every log write takes 600 ms | Next commit, three runs |
| --- | --- |
| Fixed timeouts | None within 60 s |
| With the backoff | 5.5, 6.1 and 5.5 s |

A longer fixed timeout was rejected, because it only moves the limit and slows every failover that the detector misses.

The same review found that a restarted replica counted the voters of a partly replayed log, so in a young cluster it could end its
wait for evidence without one voter's. It now first replays the membership changes.

Tests with random stalls of the engine found one more fault. A replica that had just stopped as diverged still answered a call for
evidence, without comparing the logs. The caller presumably took its commits for a witness: it never voted again. A stopped engine now refuses the call.
