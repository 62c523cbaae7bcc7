# Leads about the API and the clients

Leads that were bugs have their own files in `bugs/`.

| Lead | Result |
| --- | --- |
| A delayed body commits with an expired token. | `expired-token-commits-delayed-body` |
| A paused HTTP/2 client with a read-only token holds the operators' memory pool. | Such tokens have their own pool (`join-token-locks-out-administrators`), and the connection is closed after 60 s (`paused-http2-client-locks-out-tenant`). |
| Keys and sessions expire too early under faults. | `clock-offset-ends-all-sessions`, `paused-replica-repeats-write`, `paused-proxy-repeats-write`, `long-timeout-applies-write-twice` |
| A queue keeps an expired 429 deadline. | `queue-keeps-expired-refusal-deadline` |
| A precondition gives 404 or 409 instead of 412. | `precondition-mismatch-not-412` |
| Declining a request does not raise the requester's version. | `declined-request-keeps-tenant-version` |
| The pending list misses tenant deletions, and a restart resets its ages. | `TestPendingListsAgreeWithEnforcement` generates tenant deletions. `pending-list-after-replica-restart` has the ages. |
| An activating `peering_request` and a `port_move` have no implied cost. | `peering-batch-exhausts-replica-memory` |
| `streamEnforcement`, `waitForVersions` and `authenticateWithQuorum` use a stale authorization. | `revoked-token-adds-replica`, `batch-wait-hides-token-revocation`, `disputed-replica-answers-reads` |
| A small wait or a chunked body reserves the maximum of memory. | `queue-waits-exhaust-operator-memory`, `idle-uploads-refuse-all-tenants` |
| A rule that is deleted and put into another network skips its former hosts. | No bug: `moved-rule-awaits-unrelated-host` has the argument. |
| Files with other encodings, line ends or spellings are misread. | Of 147 generated variants of a YAML and a JSON policy, a transaction, a token and a CA file, none changed the output of a dry run or read unexpectedly. 67 were rejected with an error, and 3 named another tenant as typed. |
| A tenant's sessions exceed 64 at level 3. | No bug, by reading: `docs/batches.md` says so, and every session entry enforces the limit of 64 MiB. |
| The console labels a rule's own, unpeered `remote_network` "unreachable". | No bug, by reading: no packet passes between two networks of one tenant without a peering. |
| The keys of an owner with excess rejections expire before `Fabric-Key-Sequence` covers them. | `excess-rejections-expire-latest-keys` |
| `evictIdleSessions` ignores steps of the clocks. | `clock-step-evicts-sessions-in-use` |
| A commit's wait on a disputed replica has no pending host. | `disputed-replica-ends-wait-unmarked` |
| A retry of a request that the feature level refused commits after the raise. | `duplicate-of-refused-request-commits`. The key still commits at most once, and the Go client keeps an earlier attempt's outcome unknown. `fabricctl` relies on the unused key for its fallback. |
| About 60 tenants with small idle uploads exhaust the memory reserve. | `idle-uploads-refuse-all-tenants` |
| `restore-status` names no revived peering or group membership. | True, by reading, but no promise is broken: it lists rules, disconnected ports, unregistered machines and tokens, and `docs/recovery.md` says that anything revoked after the backup is back. Other differences appear only in a host's entry counts, which `docs/operations.md` now says. |
