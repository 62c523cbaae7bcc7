# stale-reset-suppresses-import

During a pull, any allowed reset kept a connection's entry from being imported.

- **Status:** fixed
- **Found by:** an independent check of the fix of close-before-pull-leaves-no-tombstone, as a lead.
- **Symptom:** After a reset with an outdated sequence number, which a guest ignores, the responder's segments were dropped.
- **Cause:** A host without the entry cannot judge a reset's sequence number, but took it as the end of the connection.
- **Fix:** The entry is imported as `unconfirmed`: see [closed-connections-return-from-former-host](closed-connections-return-from-former-host.md).
- **Cost:** A connection that really was reset keeps an uncounted entry until its idle timeout.
- **Test:** `TestStaleResetBeforeThePullDoesNotStallConnection` (the connection stalled).
