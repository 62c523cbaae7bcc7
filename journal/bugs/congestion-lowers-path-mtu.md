# congestion-lowers-path-mtu

One tenant's congestion was measured as a narrow path.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** Other tenants got "fragmentation needed" and cached it for 10 minutes.
- **Cause:** A full queue that is limited in bytes drops by size too.
- **Fix:** Each round ends with a probe of 576 bytes, and proves no limit without its answer. A narrow link passes it, and a queue that the
  previous probe has filled does not.
- **Cost:** One more probe per round. Under loss, a search is repeated more often.
- **Test:** `TestFullQueueIsNotMistakenForASmallerMTU` (the MTU fell to the queue's free space).
