# deleted-peer-exhausts-connection-limit

A peer that deleted its port used up another tenant's `concurrent_connections`.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** The client's resets had no path, so its entries counted for 24 hours.
- **Cause:** A frame without a path never reaches tracking.
- **Fix:** After each table, a background task stops counting the entries of limited ports whose other end is deleted, unbound, disabled or
  unpeered. They stay, and count again from their next packet.
- **Cost:** Connections that resume can take a port above its limit. The task uses at most a twentieth of a core, unless one pass takes over
  50 ms.
- **Test:** `TestConnectionToUnreachablePeerIsKeptButNotCounted` (the client could not connect).
