# undialed-machine-enrolls-with-new-id

A machine that enrolled again during a restore's hold, before it had dialed, got a new id.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** It discarded its table, and forwarded nothing until the release.
- **Cause:** A former id is resumed only from a verdict, which only a dial or `restore-status` committed.
- **Fix:** During a hold, an enrollment first commits that verdict. `enroll` signs its request with the former certificate, which may have expired.
  The signature is a second PEM block of `signing_request`, which earlier replicas ignore. At each start the switch also saves a signature of its
  tunnel address as `identity-proof.pem` in its state directory, and `enroll` sends that if the credentials are lost. It is valid only for that name and
  address. Without either, the verdicts come from the other switches' tables. A machine that has lost both directories has no table to keep.
- **Cost:** An enrollment without a signature takes as long as `restore-status`. `enroll` needs `--state-directory` if the switch uses another one
  than the default. Whoever has the file and a join token can enroll as the forgotten host during a hold.
- **Test:** `TestUndialedMachineKeepsItsID` and `TestUndialedMachineWithoutCredentialsKeepsItsID`, which got a new id without the fix, and
  `FuzzIdentityProofNeedsTheKeyOfACertificateOfTheCluster`.
- **Failed attempt:** In a prototype, `enroll` sent the id in the table store's header, and the replica committed the verdict from it. The machine
  kept id 9 and forwarded. But a request with another name and address that claimed id 9 got it too, and the real machine, although it had its
  certificate, then got a new id. That lets the caller choose a certificate's identity, so the prototype was dropped.
