# authority-file-leaks-key-to-hosts

A private key in an operator's own `ca.pem` went to every host that enrolled.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** After `init --authority-directory` with a combined PEM file, as `openssl pkcs12 -nodes` writes it, a host's `ca.pem` (mode 644) had the CA's key.
- **Cause:** `ParseAuthority` kept the file verbatim, and `tls.X509KeyPair` skips other blocks.
- **Fix:** An authority keeps only the certificates, which covers `init`, enrollment, `join`, backups and `restore`. `enroll` also filters the response of an
  earlier release. A replica or switch whose `ca.pem` has a key logs an error at its start and rewrites the file.
- **Cost:** None. A key that an earlier release has sent stays disclosed, also in clients' copies of the file, so that cluster needs a new CA.
- **Test:** `TestCombinedAuthorityFileExposesNoKey`, `TestReplicaRemovesTheKeyFromItsAuthorityFile`, `TestSwitchRemovesTheKeyFromItsAuthorityFile`.
