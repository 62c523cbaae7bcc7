# unregistered-machine-listed-as-fenced

`host list` showed every unregistered machine as fenced.

- **Status:** fixed
- **Found by:** an independent check of the code, then reproduced.
- **Symptom:** A machine whose packets the held switches still accepted looked isolated, and enrolled without a fence.
- **Cause:** The field was constant.
- **Fix:** It shows the committed fence.
- **Cost:** None known.
- **Test:** `TestUnregisteredMachineIsFencedOnlyAfterAFence`, which failed without the fix.
