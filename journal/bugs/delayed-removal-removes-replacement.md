# delayed-removal-removes-replacement

A delayed `DELETE /v1/replicas/NAME` removed a later replica with that name.

- **Status:** partly fixed
- **Remains:** A delayed `DELETE /v1/replicas/NAME` removes a replacement with that name if it lacks `Fabric-Expected-Replica-Id`, as those of older clients do, or reaches a replica of an earlier release.
- **Found by:** an independent check of the API, as a lead.
- **Symptom:** A proxy answered 504 and kept the request. The retry removed the replica, and a replacement joined. The first request then
  got 200, and the replacement exited with status 3.
- **Cause:** The request identified the replica only by its name.
- **Fix:** The client reads the replica's Raft id and sends it as `Fabric-Expected-Replica-Id`. Another id answers 412.
- **Cost:** That status read waits up to 0.8 s for unreachable replicas. A replacement is protected from its join, when it gets its own id.
- **Test:** `TestDelayedRemovalSparesAReplacement`, whose delayed request got 200 without the fix.
  Its last step, an expected failure, omits the header.
- **Options rejected:** By reasoning; none was built. Without the header, the delayed request has the same bytes as an intended removal of
  the replacement. Requiring the header would refuse every removal by an existing client.
