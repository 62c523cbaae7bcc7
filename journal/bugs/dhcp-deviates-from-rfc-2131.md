# dhcp-deviates-from-rfc-2131

The DHCP server deviated from RFC 2131 in three ways.

- **Status:** fixed
- **Found by:** an independent check of guests and hosts.
- **Symptom:** It answered a REQUEST that selected another server. Replies to an INFORM, and to a renewal with the broadcast flag, did not go to `ciaddr`. A reply could exceed 576 bytes.
- **Cause:** It ignored the server identifier, `ciaddr` and the length of the options that it echoes.
- **Fix:** It follows sections 4.1 and 4.3.2. It omits routes to peers until the reply fits 576 bytes or the client's maximum message size.
- **Test:** `TestDHCPRequestForAnotherServerGetsNoAnswer`, `TestDHCPReplyGoesToTheClientsAddress`, `TestDHCPReplyOmitsRoutesToFitTheClientsLimit`.
