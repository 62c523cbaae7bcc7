# failed-disk-prevents-renewal

A switch whose disk stayed full for half of a certificate's lifetime was locked out.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** With certificates of 12 s, both hosts were `rejected` and delivered 20 of 20 revoked packets, also after the space was freed.
- **Cause:** `RenewCertificate` dropped the signed certificate if it could not write it.
- **Fix:** The node uses the certificate from memory and repeats the write at each check. The expiry metrics report the stored certificate, so
  `FabricCertificateExpiring` still fires.
- **Cost:** None. A switch that restarts after its stored certificate has expired must still enroll again.
- **Test:** `TestRenewalOutlastsAFailedDisk`.
