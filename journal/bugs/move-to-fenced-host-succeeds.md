# move-to-fenced-host-succeeds

A move to a fenced host was "enforced" without a warning.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** The port's packets were dropped afterwards.
- **Cause:** No binding considered the fence.
- **Fix:** From feature level 3, a move, a port's creation, and the beginning or completion of a migration get 409, unless the
  transaction unfences the host. A first fix refused before the proposal, at every level. It misjudged batches, and its rejection
  was not stored with the key.
- **Cost:** A port cannot be placed on a host before it is unfenced.
- **Test:** `TestPortCannotBeBoundToAFencedHost` saw the move committed.

The profile `random-faults` binds ports to hosts that it has fenced, and counted the new 409 as a failed change in 6 of 7 runs. Its workload is
unchanged. The checker now accepts that 409 only if the history shows a fence of that host during the request
(`TestOnlyRejectionsThatAFenceRequiresAreNoFailures`).
