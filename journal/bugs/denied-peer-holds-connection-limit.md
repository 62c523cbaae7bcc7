# denied-peer-holds-connection-limit

A denied peer on the same host kept a port's `concurrent_connections` used up with one dropped datagram a minute for each entry.

- **Status:** fixed
- **Found by:** an independent check of tenant isolation.
- **Symptom:** After 305 s, 20 entries were still `cut`, and a connection to the tenant's own port was dropped.
- **Cause:** Dropped packets refresh a cut entry, and cut entries counted.
- **Fix:** The background pass exempts a cut entry until it resumes. It still counts against connections to the same peer. Allowed replies
  keep an entry counted, like any stream, until the port's tenant denies that peer.
- **Cost:** One SYN can be dropped before that pass. Cut connections that resume can take a port above its limit, as in
  [disabled-port-resets-connection-limit](disabled-port-resets-connection-limit.md).
- **Test:** `TestCutExchangeThatItsPeerRefreshesDoesNotCountUntilItResumes` (refused).
