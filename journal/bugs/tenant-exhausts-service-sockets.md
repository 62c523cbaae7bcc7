# tenant-exhausts-service-sockets

One tenant's slow DNS queries made another tenant's fail.

- **Status:** fixed
- **Found by:** an independent check of the guests' services.
- **Symptom:** 70 guests each asked 65 times a second for a name that the resolver did not answer. Another tenant's guest, with ten queries at a time, got SERVFAIL for 80 of 100.
- **Cause:** Above 4,096 sockets, every port of the switch was limited to two queries and two connections.
- **Fix:** That limit applies only to a tenant that has more than an equal share.
- **Cost:** A mutex for each connection and forwarded query. Tenants within their shares can add sockets above the 4,096.
- **Test:** `TestOnlyTheTenantThatExhaustsTheSocketsIsLimited`.
