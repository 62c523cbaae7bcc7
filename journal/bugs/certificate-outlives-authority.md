# certificate-outlives-authority

A host certificate that ended after its CA was taken for damage.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** With under 90 days left on the CA, a restarted switch dialed no replica.
- **Cause:** The switch verified the chain at the certificate's last second, when the CA has expired.
- **Fix:** The check for damage ignores the CA's expiry. New certificates end with their CA at the latest, so the expiry alert covers the
  CA.
- **Cost:** Renewals get more frequent as the CA's expiry approaches.
- **Test:** `TestCertificateThatOutlivesItsAuthorityIsNotDamaged` ("certificate has expired"), `TestCertificateEndsWithItsAuthority` (it
  ended 45 days later).
