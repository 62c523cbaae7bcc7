# revoked-token-gets-stale-backup

A revoked administrator token downloaded the CA's key from a cut-off replica.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** Any local user with the old token got 200.
- **Cause:** A local source address was taken for control of the machine.
- **Fix:** Without a quorum the request also needs `Fabric-Directory-Proof`, an HMAC of `ca-key.pem` under the token. Whoever can compute it has the key already. It needs no new file, so it works on a full disk.
- **Cost:** `--stale` needs read access to the data directory, and the `fabricctl` of this release.
- **Test:** `TestStaleBackupNeedsTheDataDirectory`: the download succeeded without it.
