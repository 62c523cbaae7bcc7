# short-timeout-skips-second-url

A write with `--timeout 2s` tried no second URL if the first replica was paused.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** The write failed although the other replicas had a quorum.
- **Cause:** A write is not hedged, and its first attempt lasted until after the retry deadline.
- **Fix:** If probes found another replica ready during a failed attempt that began before the deadline, one more attempt follows.
- **Cost:** Such a call can exceed its timeout by that attempt too.
- **Test:** `TestWriteOnPausedReplicaIsRetriedDespiteShortTimeout`: "no response within 5s".
