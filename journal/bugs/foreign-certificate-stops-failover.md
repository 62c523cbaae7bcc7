# foreign-certificate-stops-failover

One URL with a certificate of another CA stopped the failover.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** Every write failed, and the other URLs were never tried.
- **Cause:** The error counted as permanent.
- **Fix:** It selects the next server, and is permanent only when every server has given it.
- **Cost:** With a wrong CA file and a stopped replica, the error comes after the timeout.
- **Test:** `TestUntrustedCertificateIsPermanentOnlyOnAllServers`: the write failed.
