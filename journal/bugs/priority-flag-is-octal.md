# priority-flag-is-octal

`rule put --priority 0200` stored 128.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** A deny rule ranked below the allow rule that it was to override.
- **Cause:** pflag parses integers with base 0.
- **Fix:** Every integer flag of every program is decimal.
- **Cost:** `0x10` and `1_000` are errors.
- **Test:** `TestFlagsAreNeitherDroppedNorMisread`: 11 of its cases failed with the checks disabled.
