# release-forgets-known-late-host

A release declared a machine stopped although another switch's table named it.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions
- **Symptom:** `restore-status` printed the machine's ports, and a later revocation read as enforced while it was cut off.
- **Cause:** Only a machine that dialed got a verdict.
- **Fix:** The restore report and every release, also with `--disconnect-ports`, first commit a verdict for each unknown binding
  in a table. Tables have no host names, so the machine is listed as `unknown-ID`. From level 3 it gets its name when it dials. A
  machine that no table read during the hold names stays undetectable.
- **Cost:** Such a machine keeps all versions pending until it is enrolled or decommissioned, even if it was stopped. A release
  with the flag waits for the tables too.
- **Test:** `TestMachineThatOnlyAnotherTableNamesIsAwaitedUntilItsDecommissioning`, which found no machine.
