# no-reset-after-host-failure

A server that booted again after its host's failure could not reset its former connections.

- **Status:** fixed
- **Found by:** an independent check of guests and hosts.
- **Symptom:** Its resets were dropped as `ingress_denied`, so clients waited for their own timeout, about 15 minutes.
- **Cause:** The server's host had lost its entries, so the reset was no reply there.
- **Fix:** A switch tunnels a reset without an entry if its rules allow the opposite direction. It creates no entry. The initiator's host
  delivers the reset only as a valid reply, by its own entry, windows and rules, so no revoked or reversed connection resumes.
  The tunnel header marks the reset as a reply, and it must have no data. The first fix lacked both: a receiver with an earlier version,
  which still allowed the reset's own direction, delivered any segment with that flag, although the sender's host had applied the revocation.
  A receiver of 0.3.0 ignores the mark, so there that still holds for a reset without data, while the revocation is pending on it.
- **Cost:** Such a reset is dropped on the other host, and counted there. It is still dropped at once while the initiator migrates.
- **Test:** `TestResetOfHostWithoutEntryIsEvaluatedByTheInitiatorsHost`, `TestResetWithoutEntryIsNotDeliveredByARuleThatOnlyItsSenderHasRevoked`.
