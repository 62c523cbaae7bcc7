# long-round-trip-keeps-changes-applying

With round trips of 1.4 s between restarted replicas, no acknowledgment counted.

- **Status:** fixed
- **Found by:** an independent check of the code, then reproduced.
- **Symptom:** Changes stayed `applying`.
- **Cause:** The wait for the other replicas' reports, and the commit of a verdict, required a confirmation younger than 1.3 s. It is at least one round trip old.
- **Fix:** One of up to 15 s suffices while a majority is heard.
- **Cost:** None known. See also [long-round-trip-refuses-follower-reads](long-round-trip-refuses-follower-reads.md).
- **Test:** `TestAcknowledgmentsAndVerdictsCountAtLongRoundTrips`, which failed without the fix.
