# Leaving a silent replica after 300 ms

## Problem

A paused or isolated replica delayed changes by 1.3 to 1.5 s, the staleness limit.

## Options

| Option | Slowest change | Verdict |
| --- | --- | --- |
| A staleness limit of 300 ms (prototype) | 341 to 487 ms | A slow election or applier would make every switch dial every replica. |
| A standby stream (prototype) | 233 to 413 ms, once 1,232 | Twice the connections. |
| A separate silence timeout, and replicas that report their isolation | Below | Chosen. |

Each message promises the next, so a replica can lengthen the interval when it or its switches lack CPU. The timeout is three intervals,
because TCP repairs a lost heartbeat only after the next one. A token bucket on each switch bounds false alarms.

## Runs

`silent-failure`, 32 cores, tmpfs, one run each, 0 violations. The slowest change, in ms, for: leader paused, follower paused, leader cut off,
follower cut off.

| Switches | First to last switch | Whole change | Steal |
| --- | --- | --- | --- |
| 2,000, first version, one processor each | 526, 553, 553, 628 | 820, 598, 838, 656 | 16% |
| 2,000, two processors each | 489, 677, 430, 684 | 581, 690, 708, 686 | 1.7% |
| 100 | 65, 309, 10, 303 | 320, 313, 644, 305 | 0.2% |

The target of 500 is missed at 2,000 switches, presumably for the 667 simultaneous handshakes. The 644 was spent before the commit.

In the first version, changes stayed about 500 ms late for as long as the leader was paused. The others saw its unchanged stream count and
redirected switches to it. Hedging a redirect after 60 ms cut those seconds to 69 to 105 ms.

Heartbeats at 100 instead of 500 ms cost 2,000 switches and their replicas between 0.1 and 1.2 cores on `wide-network`; the runs differ that much.

With every TCP packet delayed by 0 to 20 ms and 1% dropped (through a TUN device), 1,000 switches changed replica 0.8 times a second in total,
over about 90 s. There was no election and no violation. Ten minutes were not run.

A restarted replica sent no heartbeat for 500 ms, because a zero send time meant the start of the process. Sessions now store when one is due.
