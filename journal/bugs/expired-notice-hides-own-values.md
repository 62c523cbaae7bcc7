# expired-notice-hides-own-values

A tenant lost the values of its own version with a peering request when the archive dropped the target's notice. No release had this.

- **Status:** fixed
- **Found by:** a review of the stored history.
- **Symptom:** `GET /v1/versions/N` answered 410 for a request to a tenant that was later deleted, and 200 for one to a name that never existed. So the
  requester learned that its target had existed.
- **Cause:** The read of a version with a peering required all of its fragments, also the notices, which have no values.
- **Fix:** A version's count of fragments omits the notices.
- **Cost:** For an operator, `tenants` of such a version lacks the target once its notice has expired, as in the list of entries.
- **Test:** `TestValuesOfAPeeringRequestDoNotDependOnItsTarget`.
