# held-switch-never-times-out

During a restore's hold, a cut-off switch stayed `connected`.

- **Status:** fixed
- **Found by:** an independent check of enforcement
- **Symptom:** No alert fired.
- **Cause:** Only deltas proved liveness.
- **Fix:** Held and unregistered sessions get a probe instead of the empty delta, with the same timeouts.
- **Cost:** None.
- **Test:** `TestHeldSwitchIsConnectedOnlyWhileItAnswers`, which timed out.
