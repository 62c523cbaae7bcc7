# target-outage-reverses-migrating-server

A short outage of a migration's target reverses UDP entries. a8ef4fa does not have this bug.

- **Status:** open
- **Found by:** an independent check of the fixes.
- **Symptom:** after the deletion of a rule that no exchange needs, 0 of 50 allowed replies passed. No revoked traffic passed.
- **Cause:** the fix of migration-reverses-udp-entries lets the source's provisional entry yield to the one that the guest's reply created on the target.
- **Fix:** none yet. The two hosts cannot tell this order from the one that fix covers. The other end's host has the correct entry, so the target
  could ask it; that has not been tried. The earlier fix stays, because its bug delivered revoked traffic.
- **Cost:** none.
- **Test:** `TestRequestThatOnlyTheSourceReceivedKeepsInitiator` is expected to fail.
- **Remains:** If a UDP request reaches only a migration's source and the guest answers it from the target, the entry is reversed, and its replies are dropped unless a rule allows their direction.
