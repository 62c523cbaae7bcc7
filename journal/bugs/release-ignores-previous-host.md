# release-ignores-previous-host

A release declared a machine stopped that a table named as a port's former host.

- **Status:** fixed
- **Found by:** an independent check of the fixes of the agent and the reconciler
- **Symptom:** Revocations read as enforced while the cut-off machine forwarded.
- **Cause:** Only current bindings were searched for unknown machines.
- **Fix:** The previous and earlier bindings are searched too.
- **Cost:** None.
- **Test:** `TestMachineThatAPortHasLeftIsAwaited`, which found no machine.
