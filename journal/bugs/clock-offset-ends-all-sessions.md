# clock-offset-ends-all-sessions

One replica whose clock was over 10 minutes ahead ended every session of the cluster.

- **Status:** partly fixed
- **Found by:** an independent check of the core.
- **Symptom:** Retries of committed batches got `unknown_session` on the other replicas.
- **Cause:** Sessions and idempotency keys expire by the time of a command, which was its proposer's wall time.
- **Fix:** Replicas report their time with each state summary, and a proposer uses the lower median of the voters' clocks. A clock
  that only follows monotonic time was considered and not built: the history shows the same time, so it needs a second time in
  each log entry.
- **Cost:** A replica's first proposal after its start can wait for its peers' reports, usually 100 ms.
- **Test:** `TestOneFastClockEndsNoSession` lost its session. `TestStepOfAMajorityOfClocksEndsNoSession` shows what remains.
- **Remains:** If the median of the replicas' known clocks steps forward, sessions and idempotency keys expire early by that step.
