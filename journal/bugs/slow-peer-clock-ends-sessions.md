# slow-peer-clock-ends-sessions

A replica with a correct clock adopted its only peer's slow clock.

- **Status:** fixed
- **Found by:** an independent check of the API's fixes.
- **Symptom:** Its new sessions ended when the third replica returned.
- **Cause:** The fix of [clock-offset-ends-all-sessions](clock-offset-ends-all-sessions.md) took the earlier of two clocks.
- **Fix:** It takes the later one if the earlier one precedes the time of the latest version. After a period without any version
  that is longer than the offset, the slow clock is still adopted. By reading, that ends no session from feature level 3: the second
  fix of that bug treats the later correction as a step.
- **Cost:** None.
- **Test:** `TestOneSlowClockOfTwoIsNotAdopted` failed.
