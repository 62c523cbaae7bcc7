# first-stream-accuses-reinstalled-host

A host without a clone was reported as `duplicate` after its first reinstallation.

- **Status:** fixed
- **Found by:** the random schedules with seeds 107284 and 107381, two of 500.
- **Symptom:** The host was erased and enrolled while packets between two replicas were lost. Its new process was accused at its first Hello.
- **Cause:** A regression of the fix of [enrolled-host-stays-duplicate](enrolled-host-stays-duplicate.md). The enrollment that creates a host leaves
  `EnrolledVersion` at 0, so its first stream needed no probe and was reported with `ContactVersion` 0. A replica that missed the stream's end used that as the
  verdict's version, where 0 means the latest. The second enrollment therefore did not refute the verdict.
- **Fix:** The creation counts as an enrollment at admission, so no installation's stream has contact version 0. A replica logs the evidence of each `duplicate` verdict.
- **Cost:** One round trip in a new host's first stream.
- **Test:** `TestUnclosedFirstStreamProvesACopyOnlyUntilTheNextEnrollment` got the verdict without the fix. Its case `copy` guards the detection.
  Seed 107381 failed in 2 of 8 runs without the fix, and in 0 of 12 with it.
