# delayed-removal-removes-replacement-at-same-address

A delayed removal removed a replacement that had its predecessor's name and addresses, and had not run yet.

- **Status:** fixed at feature level 3
- **Found by:** an independent check of the fix of `delayed-removal-removes-replacement`.
- **Symptom:** `replica remove` ended with an unknown outcome, and `join` succeeded. The removal then got 200, and the replacement exited with status 3.
- **Cause:** That `join` changed no member, so the `membership_version` and the id that the removal expected still matched.
- **Fix:** An addition advances the membership that its `Fabric-Expected-Membership-Version` names, even if all members stay equal.
  Its retry names the former version, and so succeeds without another change. A `replica remove` that is still running is concurrent with
  the `join`: it repeats its request with the new version, and can take effect after it.
- **Cost:** The log entry has the new field `replaced_index`. Earlier releases would ignore it and compute another version, so it is set only from level 3.
- **Test:** The delayed request of `TestDelayedRemovalSparesAReplacementAtTheSameAddress` got 200 without the fix.
