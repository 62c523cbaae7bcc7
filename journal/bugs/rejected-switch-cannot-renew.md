# rejected-switch-cannot-renew

A switch that was `rejected` or `diverged` could not renew its certificate.

- **Status:** partly fixed
- **Found by:** an independent check of the operator's tools
- **Symptom:** After the expiry, its upgrade did not reconnect it.
- **Cause:** Only an open stream renewed.
- **Fix:** A refused switch puts the request into its Hello, and a registered host gets the response before the refusal. Released
  switches send no request on a refused stream, so they still must be upgraded in time. The host's detail gives the deadline.
- **Cost:** None.
- **Test:** `TestRefusedSwitchRenewsItsCertificateWithAHello` saw no request, and `TestRejectedSwitchRenewsItsCertificate` no
  response.
- **Remains:** A rejected switch of an earlier release cannot renew its certificate, so it must be upgraded before the expiry or enroll again.
