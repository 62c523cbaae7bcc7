# undialed-machine-enrolls-with-new-id

A machine that enrolled again during a restore's hold, before it had dialed, got a new id.

- **Status:** partly fixed
- **Remains:** A machine that a restore forgot, that has lost its credentials and that no reachable table names, gets a new id if it enrolls during the hold, and forwards nothing until the release.
- **Found by:** an independent check of the operator's tools.
- **Symptom:** It discarded its table, and forwarded nothing until the release.
- **Cause:** A former id is resumed only from a verdict, which only a dial or `restore-status` committed.
- **Fix:** During a hold, an enrollment first commits that verdict. `enroll` signs its request with the former certificate, which may have expired.
  The signature is a second PEM block of `signing_request`, which earlier replicas ignore. Without it, the verdicts come from the other
  switches' tables. A machine that has lost its credentials and is in no table has no evidence of an id, and is a new host.
- **Cost:** An enrollment without that signature takes as long as `restore-status`.
- **Test:** `TestUndialedMachineKeepsItsID`, which got a new id without the fix, and `FuzzIdentityProofNeedsTheKeyOfACertificateOfTheCluster`.
  `TestKnownBugUndialedMachineWithoutCredentialsGetsANewID`, an expected failure, shows what remains.
- **Options rejected:** By reasoning; none was built. The id in the table store is unsigned, so any join token could claim another forgotten
  host's. Refusing such enrollments would also refuse every new host during a hold.
