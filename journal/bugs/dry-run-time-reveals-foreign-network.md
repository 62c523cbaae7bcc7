# dry-run-time-reveals-foreign-network

The duration of a dry run revealed whether another tenant's network exists.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** 1.5 ms if the target of a request existed, and 3.7 ms otherwise.
- **Cause:** The deletion of the requesting network left its fork only if the target existed.
- **Fix:** It leaves the fork whenever a request names another tenant.
- **Cost:** More such deletions run on the applier.
- **Test:** `TestForkDoesNotDependOnTheTargetOfAPeeringRequest` stayed on the fork for absent targets.
