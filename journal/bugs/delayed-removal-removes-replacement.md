# delayed-removal-removes-replacement

A delayed `DELETE /v1/replicas/NAME` removed a later replica with that name.

- **Status:** fixed at feature level 3
- **Found by:** an independent check of the API, as a lead.
- **Symptom:** A proxy answered 504 and kept the request. The retry removed the replica, and a replacement joined. The first request then
  got 200, and the replacement exited with status 3.
- **Cause:** The request identified the replica only by its name.
- **Fix:** The client reads the replica's Raft id and sends it as `Fabric-Expected-Replica-Id`. Another id answers 412.
  `Fabric-Expected-Membership-Version` also protects a replacement that has no id of its own yet. Without any header, the delayed request has
  the same bytes as an intended removal of the replacement, so both must be refused. The membership therefore records the names of
  removed and replaced replicas, and from level 3 a request for such a name needs a header.
- **Cost:** That status read waits up to 0.8 s for unreachable replicas. At level 3, an older client cannot remove a replica that has
  rejoined or reuses a name. The snapshot's header has a new field of up to 64 hashes. Earlier releases ignore the field and the headers, so a request
  that was sent while one of their replicas ran is not covered.
- **Test:** The delayed requests of `TestDelayedRemovalSparesAReplacement` and `TestDelayedRemovalSparesAReplacementWithoutAnID` got 200 without the fix.
