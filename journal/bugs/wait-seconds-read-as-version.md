# wait-seconds-read-as-version

`enforcement -t TENANT --wait 30` answered for version 30.

- **Status:** fixed
- **Found by:** an independent check of public bug reports and library contracts.
- **Symptom:** `version 30 enforced`, while the tenant's revocation was pending.
- **Cause:** A flag with an optional value leaves the next word to the arguments, and a VERSION made the command ignore `--tenant`.
- **Fix:** In every program, a number or duration after a bare `--wait`, and `true` or `false` after a boolean flag, are errors. VERSION excludes `--tenant`.
- **Cost:** `enforcement --wait 42` must be written `enforcement 42 --wait`.
- **Test:** `TestFlagsAreNeitherDroppedNorMisread`: 11 of its cases failed with the checks disabled. `TestEnforcementRefusesVersionWithTenant`: no error.
