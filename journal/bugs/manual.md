# manual

Pages of the manual contradicted each other.

- **Status:** fixed
- **Found by:** the listing of the promises.
- **Symptom:** Seven statements conflicted or were missing.
- **Cause:** Pages were changed one at a time.
- **Fix:** Idempotency keys are shared within a tenant. A restore's versions depend on the clock. A scheduler turn can reach 500 µs for a device that has supplied 32 frames, as the code does and `datapath.md` said; `guarantees.md` had only 250 µs. Packet sockets see guests' frames. The queue keeps submission order across tenants only while none exceeds its limit. `api.md` has the batch routes and their codes. A migration can deliver packets twice.
- **Cost:** None.
- **Test:** None: only text changed.
