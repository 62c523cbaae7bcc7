# reused-host-name-stops-forwarding-during-hold

A machine that had replaced a host of the backup stopped forwarding when it enrolled during the hold.

- **Status:** fixed
- **Found by:** an independent check of the fixes of the agent and the reconciler
- **Symptom:** Its guests had no network until the release.
- **Cause:** It got the former host's id, and discarded its table.
- **Fix:** From level 3 that enrollment is refused with the safe order: decommission the former host first. The machine then keeps
  its id.
- **Cost:** Two more commands, or an enrollment after the release.
- **Test:** `TestMachineCannotEnrollUnderTheIDOfItsPredecessorDuringTheHold`, whose enrollment succeeded.
  The script treats the refusal as a failed set-up, so this test replaces it.
