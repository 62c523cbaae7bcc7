# pool-replaces-uplink-route

A pool with the prefix of a gateway's uplink removed that subnet's route for good.

- **Status:** fixed
- **Found by:** an independent review of outside traffic, before its release.
- **Symptom:** After `address-pool create` with the uplink's subnet, and `address-pool delete`, the gateway had no route to that subnet.
- **Cause:** The pool's route replaced any route of the same prefix and metric.
- **Fix:** It is inserted before such a route, which applies again when the pool is deleted.
- **Cost:** None. While the pool exists, the gateway still cannot reach the router's address.
- **Test:** `TestDeletedPoolLeavesTheHostsOwnRouteOfItsPrefix`.
