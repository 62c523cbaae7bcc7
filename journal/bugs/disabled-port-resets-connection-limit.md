# disabled-port-resets-connection-limit

A tenant exceeded `concurrent_connections` by disabling and enabling a port.

- **Status:** limit
- **Remains:** Connections that resume when a peer returns can take a port above `concurrent_connections`, by up to that limit for each such peer, and to at most the port's 262,144 entries. So can cut or reversed connections, and idle ones that are `unconfirmed`.
- **Found by:** an independent check of the packet fixes.
- **Symptom:** Each round admitted the whole limit again.
- **Cause:** The entries of a disabled source were exempt, and an exemption lasted until the entry's next packet.
- **Fix:** Disabling the source exempts nothing, and the background pass ends exemptions whose path has returned. A new connection also
  counts the exempt entries to its own peer, so it cannot outrun that pass.
- **Failed attempts:** An exempt entry waited, and passed no packet, until its port was below the limit. That kept the limit, but dropped the
  packets of an established connection, so it was reverted.
- **Why the rest cannot be fixed:** Two promises hold: (a) a limit drops only new connections, and (b) no peer can use it up. Let a port with
  limit L open L connections to a peer that is then disabled. The port cannot close them, and a guest that gives up sends nothing, so they
  look like idle ones. By (b) it may open others, to a second peer. The first peer returns, and by (a) all of them pass. Each repetition adds
  connections, so no bound B holds: at B, the switch must refuse a port that has no reachable connection, which breaks (b), or end an
  established one, which breaks (a). An earlier expiry of exempt entries is such an end. Counting the entries to the tenant's own ports
  would break (b) for those peers. While the port is above its limit it opens nothing, and `new_connections_per_second` always applies.
  An `unconfirmed` entry is the same case: the switch cannot tell an idle connection from one that closed unseen.
- **Cost:** A mutex for each new connection of a limited port.
- **Test:** `TestConnectionCountsAgainWhenItsPathReturns` (another connection was admitted).
  `TestLimitHoldsAcrossPeersThatAreDisabledInTurn` shows what remains.
