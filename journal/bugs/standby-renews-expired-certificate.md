# standby-renews-expired-certificate

A connection outlived its certificate.

- **Status:** fixed
- **Found by:** an independent check of earlier leads
- **Symptom:** A switch that was paused beyond the expiry was admitted on its standby, and got a new certificate.
- **Cause:** Only the handshake checked the expiry.
- **Fix:** The admission and each renewal check it, and a standby or stream ends with it. A renewal on a stream extends that
  stream, or else a long-lived one would lose its second renewal.
- **Cost:** A stream whose certificate was renewed on another one is reopened once.
- **Test:** `TestStandbyAndStreamEndWithTheirCertificate`, which received a delta while it still waited for a real expiry.
