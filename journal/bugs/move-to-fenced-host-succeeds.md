# move-to-fenced-host-succeeds

A move to a fenced host was "enforced" without a warning.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** The port's packets were dropped afterwards.
- **Cause:** No binding considered the fence.
- **Fix:** A move, a port's creation, and the beginning or completion of a migration get 409 before the proposal, unless the
  transaction or its batch unfences the host. The retry of a committed key gets its result. A replica that has not yet applied a
  fence accepts the move, which then has the effect of a move just before the fence.
- **Cost:** A port cannot be placed on a host before it is unfenced. A binding takes the state lock once more.
- **Test:** `TestPortCannotBeBoundToAFencedHost` saw the move committed.
