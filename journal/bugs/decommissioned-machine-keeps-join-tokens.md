# decommissioned-machine-keeps-join-tokens

Decommissioning an unregistered machine kept the join tokens for its name.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools, as a lead.
- **Symptom:** A token from the backup stayed valid, although decommissioning revokes credentials.
- **Cause:** Only the path for registered hosts deleted them.
- **Fix:** From feature level 3 both do, unless a registered host has the name.
- **Cost:** None. Level 2 keeps its result.
- **Test:** `TestDecommissioningAnUnregisteredMachineDeletesItsJoinTokens` failed without the fix.
