# init-ignores-address-constraints

`init` accepted addresses and names with which the replica could not be reached.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** It succeeded with a CA whose constraints exclude `--address` or a `--dns-name`, and `fabricctl` then failed TLS verification.
  It accepted `--switch-ip 255.255.255.255`, and refused a non-ASCII `--dns-name` only after it had written files.
- **Cause:** The trial certificate lacked the replica's addresses, and the settings had no check for the other two values.
- **Fix:** `init`, `restore` and `join` validate both values, and verify a certificate for the replica's own subject before they write a file.
  `join` gets the CA only with its registration, so its error says to remove the replica.
- **Cost:** None, since the fix of [expired-authority-blocks-restore](expired-authority-blocks-restore.md).
- **Test:** `TestInitializeRefusesAnUnusableCA`, `TestInitializeRefusesAnUnreachableSwitchAddress`, `TestInitializeRefusesANonASCIIDNSName`.
