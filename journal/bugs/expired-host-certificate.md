# expired-host-certificate

A machine that dialed with an expired certificate was invisible.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions
- **Symptom:** A decommissioned one kept its table while revocations read as enforced. A registered one was only `disconnected`.
- **Cause:** The TLS handshake failed before the Hello was judged.
- **Fix:** The switch listener verifies everything but the expiry, and the admission checks that. An expired certificate can get
  an empty table, "outdated", a verdict and the status `rejected`. It gets no entry, standby or renewal, and displaces no stream.
- **Cost:** The holder of an expired certificate can keep versions pending until the host is decommissioned.
- **Test:** `TestExpiredCertificateIsReportedAndDisplacesNoStream`, `TestForgottenMachineWithAnExpiredCertificateIsAwaited` and
  `TestEveryMachineOfADecommissionedHostGetsAnEmptyTable`, whose connections failed.
