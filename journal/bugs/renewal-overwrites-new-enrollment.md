# renewal-overwrites-new-enrollment

A running switch's renewal replaced the certificate of a later enrollment in its directory.

- **Status:** fixed
- **Found by:** an independent check of the fixes, by reading.
- **Symptom:** At its next start the switch was the former host, or had a certificate that its `ca.pem` did not sign.
- **Cause:** The renewal wrote `node.pem` without reading it, and without a lock.
- **Fix:** A renewal refuses to replace intact credentials of another node or cluster. It, `enroll` and the binding exclude each other by a lock on the directory.
- **Cost:** Until its restart, such a switch logs failed renewals.
- **Test:** `TestRenewalKeepsTheEnrollmentOfAnotherHostOrCluster`, whose renewal succeeded without the fix.
