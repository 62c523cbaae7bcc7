# packets-to-down-hosts-block-other-tenants

Packets for hosts that were down made other tenants lose packets to running hosts.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** `send_failed` with 300 hosts that answered no ARP request.
- **Cause:** Packets that wait for ARP are charged to the source sockets, whose buffers had 8 MiB.
- **Fix:** Those packets use a socket of their own. With `CAP_NET_ADMIN` its buffer has 1 GiB, so the kernel's limit per neighbor applies first.
  [uplink-backlog.md](../uplink-backlog.md) says how the switch finds those hosts.
- **Cost:** Up to 208 KiB of kernel memory per host that is down.
- **Test:** `TestUnresolvedNeighborsDoNotFillTheUplink`.
