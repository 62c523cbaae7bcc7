# peering-delete-after-request

`peering_delete` was "enforced" while packets still crossed between two tenants.

- **Status:** fixed
- **Found by:** an independent check of enforcement.
- **Symptom:** The other tenant ended the peering and requested it again while a host was cut off. The first tenant's deletion
  then awaited nothing.
- **Cause:** The deletion of a request affected no network.
- **Fix:** From feature level 3 it affects the actor's network, whose closed intervals cover the former peer's hosts. For older
  entries, a read finds the deletion in the summaries and awaits that network's earlier changes, or all of the tenant's if
  summaries are omitted. A first attempt decided by the current level, which would have lost pending versions at the raise, so new
  entries have a flag.
- **Cost:** Two bytes per history entry. An older version of several tenants awaits every host once a part of it may have expired.
- **Test:** `TestDeletionOfAPeeringRequestAwaitsTheEndOfThePeering` got no requirement.
