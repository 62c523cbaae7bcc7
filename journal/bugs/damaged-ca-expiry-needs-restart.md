# damaged-ca-expiry-needs-restart

A flipped bit in the expiry of a host's `ca.pem` went unreported, and restoring the file did not help until a restart.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** `/readyz` called the credentials intact, and every handshake failed.
- **Cause:** Since the fix of `certificate-outlives-authority`, a host accepts an expired CA.
- **Fix:** An expired CA must have a valid self-signature.
- **Cost:** None.
- **Test:** `TestDamagedExpiryOfTheAuthorityIsRefused` failed without the fix.
