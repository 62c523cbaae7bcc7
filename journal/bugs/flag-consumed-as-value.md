# flag-consumed-as-value

A flag whose value was an unset variable took the next flag as its value.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** `rule delete allow --idempotency-key $KEY --dry-run` deleted the rule.
- **Cause:** pflag takes the next word, whatever it is.
- **Fix:** All programs refuse a detached value that is `--` or one of the command's flags.
- **Cost:** Such a value must be written as `--flag=VALUE`.
- **Test:** `TestFlagsAreNeitherDroppedNorMisread` failed without the fix.
