# peer-revocation-charges-server-limit

A peered tenant used up a UDP server's `concurrent_connections` by revoking its own requests.

- **Status:** fixed
- **Found by:** an independent check of tenant isolation.
- **Symptom:** After 20 answers, the server's connection to its own tenant's port was dropped with `connection_limit`.
- **Cause:** An answer that the peer's rule with a port range admits makes the server the initiator, and the new entry counted.
- **Fix:** A reversed entry is exempt for its lifetime. Like other exempt entries it counts against connections to the same peer, which bounds them.
  A transferred entry carries the mark in its TCP options, which other protocols do not use and a8ef4fa ignores for them.
- **Cost:** A port can exceed its limit by that limit for each peer that reverses exchanges, as in
  [disabled-port-resets-connection-limit](disabled-port-resets-connection-limit.md). The mark reuses a TCP flag, so no format changes.
- **Test:** `TestReversedExchangeCountsOnlyAgainstConnectionsToItsPeer` and `TestImportedReversedExchangeDoesNotCount` (refused),
  `TestMessageKeepsMarkOfReversedExchange`.
