# credentials-read-twice-during-renewal

Loading the credentials failed if a renewal replaced them meanwhile.

- **Status:** fixed
- **Found by:** occasional failures of `TestNodesRecoverAfterTheirClocksWereAhead`.
- **Symptom:** `pki.LoadCredentials` returned an error for intact files.
- **Cause:** `tls.LoadX509KeyPair` read `node.pem` once for the certificate and again for the key.
- **Fix:** Both come from one read.
- **Cost:** None.
- **Test:** `TestCredentialsLoadWhileTheirFileIsReplaced`.
