# update-without-flags-commits

`network update` and `tenant set-quota` without a flag reported a committed version.

- **Status:** fixed
- **Found by:** an independent check of the clients, by reading the code.
- **Symptom:** The command succeeded and changed no value. By the code, a repeat with its `--idempotency-key` fails with 422.
- **Cause:** With no field to update, the commands read the resource and wrote it back under a precondition.
- **Fix:** They require one of their flags, as `port set-limits` and `host update` do.
- **Cost:** A script that calls them without a flag now gets exit code 1.
- **Test:** `TestUpdateWithoutFlagsIsRefused` failed without the fix.
