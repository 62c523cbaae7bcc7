# unregistered-fence-ignores-preconditions

`host_fence` and `host_unfence` of an unregistered machine ignored `expected_id` and `expected_version`.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** An operation with another machine's id was committed instead of getting 412.
- **Cause:** `setHostFence` checked the preconditions only for a registered host.
- **Fix:** From feature level 3, both compare them with the `id` and `version` that `/v1/hosts` lists, as `host_decommission` does. That version is the one at
  which the machine was found, and a fence does not change it. Below level 3, such a fence has no effect, and such an unfence gets 404.
- **Cost:** None.
- **Test:** `TestOperationOnAnUnregisteredMachineChecksItsPreconditions` got no error.
