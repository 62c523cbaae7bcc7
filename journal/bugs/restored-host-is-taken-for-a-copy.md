# restored-host-is-taken-for-a-copy

After a restore that discarded a machine's replacement, the original machine was reported as `duplicate`.

- **Status:** fixed
- **Found by:** the random schedule with seed 91003. It is a regression from the fix of `clone-acknowledges-for-cut-off-host`.
- **Symptom:** The host stayed pending although it had no clone.
- **Cause:** The check for a copy compared installations by host id alone. By the logs, a surviving former replica still had the
  stream of the replacement, which has the same host id and another tunnel address.
- **Fix:** A stream names its tunnel address, and only a stream of the same address proves a copy.
- **Cost:** About 20 bytes per stream in the replicas' reports.
- **Test:** `TestStreamOfAMachineAtAnotherAddressProvesNoCopy`, which got the verdict without the fix.
