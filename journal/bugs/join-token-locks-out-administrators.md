# join-token-locks-out-administrators

A join or read-only token locked all administrators out.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** 150 idle uploads made every request of an administrator fail with 429.
- **Cause:** All operators shared one memory pool as one owner, and a body reserved its declared size.
- **Fix:** Read-only and join tokens have a pool of their own. Each token is an owner, there and, except for administrators, in
  the connection pool. See also [idle-uploads-refuse-all-tenants](idle-uploads-refuse-all-tenants.md).
- **Cost:** Operators' requests can reserve 832 MiB instead of 512 MiB.
- **Test:** `TestNoOperatorTokenUsesUpTheMemoryOfAnAdministrator` was refused.
