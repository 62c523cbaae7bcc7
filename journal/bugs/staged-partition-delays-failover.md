# staged-partition-delays-failover

A replica that lost its peers first, and its switches 160 ms or more later, delayed changes by up to 600 ms instead of 300 ms.

- **Status:** fixed
- **Found by:** 6 of 40 silent faults at 2,000 hosts exceeded 450 ms, all with a leader that was cut off. The lab cuts the peers first, and needs about 200 ms to find the switches' sockets.
- **Symptom:** In virtual time with 60 switches, the change that was submitted at the cut was enforced after these times, in ms, for a leader / a follower:

  | The switches are lost later by | Before | With only the switch's fix, without its delay | With both fixes |
  | --- | --- | --- | --- |
  | 0 ms | 307 / 313 | 254 / 306 | 274 / 289 |
  | 120 ms | 267 / 271 | 291 / 254 | 285 / 290 |
  | 160 ms | 517 / 282 | 285 / 515 | 300 / 270 |
  | 200 ms | 590 / 554 | 565 / 546 | 325 / 310 |
  | 240 ms | 517 / 508 | 526 / 564 | 287 / 285 |
  | 320 ms | 603 / 542 | 274 / 286 | 277 / 280 |

  The role makes no difference here. Why the lab's followers stayed below 340 ms was not traced.
- **Cause:** The peers reported the stall after 150 ms. The replica still answered each switch's request for a heartbeat, because it counted as isolated only after 250 ms.
  That answer was fresh for a second, and the later report of the isolation did not end it. So the switch moved only after the second stall report, 250 ms after the first.
  A switch without a standby waited 1.3 s, although the manual said 250 ms. Release 0.3.0 has the same code.
- **Fix:** A replica that has heard from no majority for 100 ms withholds its heartbeats until it hears one again or counts as isolated, so it looks like a paused one.
  A report of an isolation ends the earlier freshness after 100 ms. No timeout was shortened.

  Answering as isolated was rejected, because it would move the switches after a stall of 150 ms. Moving at once after the report was built first. But when a whole machine
  resumes, each replica reports an isolation until it has read its sockets.
  In `silent-failures` at 3810c369, with 2,000 real switches on 32 quiet cores and 1% steal, the slowest change after each of ten faults was 346 to 389 ms for a paused leader,
  318 to 394 for a paused follower, 324 to 372 for a leader that was cut off, and 286 to 319 for such a follower. The earlier run had 16 busy CPUs, so the fix explains only part of that gain.
  Logs of a busy run showed a second cause, which only a leader's failure has: the lab's search for sockets delayed a follower's tick, which lengthens its suspicion by 50 ms.
- **Cost:** A heartbeat or an empty delta can be 150 ms late while the replica is without a majority.
- **Test:** `TestFailoverDoesNotDependOnWhenAnIsolatedReplicaLosesItsSwitches` and `TestReportOfAnIsolationEndsTheFreshnessOfEarlierMessages`.
