# stopped-switch-stays-rejected

`rejected` stayed after the switch had stopped.

- **Status:** fixed
- **Found by:** an independent check of earlier leads
- **Symptom:** The reason was still shown 40 s later.
- **Cause:** Only a working stream deleted a rejection.
- **Fix:** It expires 5 s after the last attempt.
- **Cost:** None.
- **Test:** `TestRejectionExpiresOnceTheSwitchStopsDialing`, which timed out.
