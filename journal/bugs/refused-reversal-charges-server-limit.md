# refused-reversal-charges-server-limit

A peered tenant's revocation used up the `concurrent_connections` of a UDP server that also had a rate limit.

- **Status:** fixed
- **Found by:** an independent check of the fix of peer-revocation-charges-server-limit.
- **Symptom:** The server opened 0 of 3 connections to its own tenant's port.
- **Cause:** The entry was removed before the limits judged its reversal. After a refusal, the next answer created a counted entry.
- **Fix:** The limits are checked first, and a refusal keeps the entry as `cut`. The server opens 3 of 3 connections.
- **Cost:** A refused exchange keeps its entry. As before, each reversal takes one token of `new_connections_per_second`.
- **Test:** `TestRefusedReversalStaysExemptWhenItIsRepeated` (the entry counted).
