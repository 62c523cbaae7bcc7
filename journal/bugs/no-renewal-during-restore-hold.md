# no-renewal-during-restore-hold

Switches could not renew their certificates during a restore's hold.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools
- **Symptom:** After a long hold, the release locked every host out.
- **Cause:** A switch asked only on a stream that had sent a delta.
- **Fix:** It also asks on a held stream.
- **Cost:** None.
- **Test:** `TestHeldStreamRenewsTheCertificate`, which saw no request.
