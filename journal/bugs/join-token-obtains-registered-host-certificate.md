# join-token-obtains-registered-host-certificate

A join token obtained the certificate of a registered host.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** The second of two enrollments with equal 64-bit body hashes was answered with a certificate for the host that it
  named.
- **Cause:** The stored result of the first request was replayed without authorization, and the handler signed for any host that
  existed at that version.
- **Fix:** `GetEnrolledHost` authorizes again before the signature: a token for one host must name it, and any other join token
  must have created the host in that version. The format of the key is unchanged.
- **Cost:** None.
- **Test:** `TestEnrollmentWithACollidingBodyHashGetsNoCertificate` got a certificate.
