# restore-status-after-raise-omits-machines

Directly after the raise of a restored level 1, `restore-status` listed no unregistered machine.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools
- **Symptom:** The machines and their ports appeared two seconds later.
- **Cause:** Level 1 refuses them, and the report did not wait for their next attempt.
- **Fix:** The time to dial restarts when the level changes, and while the replica is not current.
- **Cost:** A report can take 2 s longer.
- **Test:** `TestRaisingTheLevelGivesRefusedMachinesTimeToDial`, whose period had not restarted.
