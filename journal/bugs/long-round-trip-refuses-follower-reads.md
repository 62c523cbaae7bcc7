# long-round-trip-refuses-follower-reads

With round trips of 1.4 s between replicas, a follower refused every quorum read.

- **Status:** fixed
- **Found by:** an independent check of the fix of [long-round-trip-keeps-changes-applying](long-round-trip-keeps-changes-applying.md).
- **Symptom:** No read succeeded in 60 s.
- **Cause:** A replica failed its requests after 2 s without a confirmation. A follower's confirmation takes two round trips.
- **Fix:** The timeout is at least twice the shorter of the last two intervals between confirmations, up to 10 s. One outage does not lengthen it.
- **Cost:** Such a follower notices a lost quorum after 5.6 s, or when it loses its leader. The limits on a confirmation's age are unchanged, so by
  the code it still ends watches, and tells switches that it is stale. Round trips of over 5 s exceed the bound.
- **Test:** `TestFollowerServesReadsAndWritesAtLongRoundTrips`, which failed without the fix, and `TestOnlyRepeatedSlowConfirmationsExtendTheQuorumTimeout`.
