# delayed-join-registers-removed-replica

A delayed `POST /v1/replicas` registered a replica that had been removed since.

- **Status:** fixed at feature level 3
- **Found by:** an independent check of the code, as a lead.
- **Symptom:** A request that was sent again after the removal got 200. It also gave a stopped replacement its predecessor's addresses.
- **Cause:** The request named no membership that it expected, so it equaled a new `join`.
- **Fix:** The client sends the status's `membership_version` as `Fabric-Expected-Membership-Version`, and the leader logs the change only
  for that membership. A request that changes nothing passes, so the retry of a committed one succeeds. After a concurrent change
  the client repeats its request with the new version. From level 3, a name that an earlier replica had needs the header
  (`delayed-removal-removes-replacement`).
- **Cost:** The status read waits up to 0.8 s for unreachable replicas. If an attempt with an unknown outcome has not registered its name,
  and another replica has changed meanwhile, `join` fails and must be repeated: the client cannot exclude that the name was added and removed.
  At level 3 the replica can exclude that for a name that was never used, and accepts it.
- **Test:** `TestDelayedJoinUndoesNoLaterChange` got 200 without the fix. `TestMembershipChangeIsRepeatedUnlessItCouldApplyTwice` covers the client.
