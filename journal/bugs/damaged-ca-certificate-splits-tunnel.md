# damaged-ca-certificate-splits-tunnel

A flipped bit in a replica's `ca.pem` gave the hosts that it signed another cluster id.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** Both hosts were ready, and no packet passed between them.
- **Cause:** Nothing verified the CA's subject key identifier, which signed certificates copy.
- **Fix:** A self-signed CA must have a valid signature. For any CA, an intermediate one too, a starting replica compares the subject, the
  key identifier and the cluster id with its own signed certificate.
- **Cost:** A replica with such damage does not start until `ca.pem` is copied from another node.
- **Test:** `TestDamagedKeyIdentifierIsRefused` (no error).
