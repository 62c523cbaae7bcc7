# trace-waits-for-former-replica

A trace reported a healthy switch as `unknown` just after the switch had left a paused replica.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** The trace took 5 s.
- **Cause:** A query listed the switch's streams once.
- **Fix:** It also queries the streams that appear while it waits.
- **Cost:** None known.
- **Test:** `TestQueryFollowsASwitchToAnotherReplica`, which failed without the fix.
