# paused-http2-client-locks-out-tenant

One paused HTTP/2 client locked its tenant out of a replica.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** Its handlers held the tenant's memory for as long as the connection lasted.
- **Cause:** A stream's write deadline only queues a reset behind the connection's blocked write.
- **Fix:** `WriteByteTimeout` closes the connection after 60 s. Responses also leave memory for small requests. Pings are not
  used, because one can queue behind a slow download that progresses.
- **Cost:** None.
- **Test:** In `TestResponseToAPausedHTTP2ClientEnds` the handler never ended.
