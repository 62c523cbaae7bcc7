# rejoined-former-replica-omits-revived-host

A replica that rejoined with its data directory from before a restore never awaited a host that the restore had revived.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** It answered "enforced" while that host delivered revoked packets.
- **Cause:** The replay of the former log marked the host as decommissioned in the tracker, and nothing cleared the mark.
- **Fix:** Each installed snapshot and each write of a host clears it.
- **Cost:** None.
- **Test:** `TestHostThatASnapshotRegistersAgainIsAwaited`, whose answer omitted the host without the fix, and `TestHostThatResumesARemovedIDIsAwaited`.
