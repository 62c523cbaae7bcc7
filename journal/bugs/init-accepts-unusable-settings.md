# init-accepts-unusable-settings

`init` accepted a CA, a switch address or a name that the cluster could not use.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** It succeeded with an expired CA, with `--switch-ip 0.0.0.0`, which hosts would dial, and with `--name a/b`, which `join` refuses.
- **Cause:** `init` only parsed the CA and checked only `--address`. Only the API checked names.
- **Fix:** `init` verifies a trial certificate of an operator's CA, which also covers its name constraints and key usages. New settings need a
  unicast switch address. `init` and `restore` apply the API's rule for names. Stored settings still open.
- **Cost:** None.
- **Test:** `TestInitializeRefusesAnUnusableCA`, `TestInitializeRefusesAnUnreachableSwitchAddress`, `TestInitializeRefusesAnInvalidName`.
