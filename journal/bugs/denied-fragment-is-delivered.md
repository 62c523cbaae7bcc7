# denied-fragment-is-delivered

A later fragment of a denied datagram was delivered as part of an allowed one with the same IP id.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** For each of 20 IP ids, a guest sent an allowed datagram in two fragments, and then a denied one, its last fragment first. One denied fragment arrived in 7 of 30 runs.
- **Cause:** The sending guest's kernel reorders packets while it sends those that have waited for ARP. The denied fragment then preceded the last one of the
  allowed datagram, and filled its gap, because a later fragment has no ports. A capture on the sender's TAP device showed reordering in every run with a leak.
  There was no leak in 600 runs with a packet socket or a resolved neighbor, and 47 in 600 with an empty neighbor table.
- **Wrong guess:** a race in the switch, or reordering between the tunnel's source ports.
- **Fix:** The switch sums the fragments. One that would complete a datagram with a wrong TCP, UDP or ICMP checksum, or with less than its UDP length,
  waits for another first fragment. The right one still passes. With checksums, 0 of 300 runs leak, against 28 of 300.
- **Limit:** A fragment still passes if nothing tells it from the allowed datagram's own: that has no checksum, or other fragments are still missing. 51 of 300 runs without
  UDP checksums leaked. The guest could send the same bytes in the allowed datagram, and the denied datagram's first fragment never passes, so no denied port receives anything.
  Holding every datagram until it is complete would cover the second case, at the cost of a copy of each fragment.
- **Cost:** One pass over each fragment. The last fragment of a damaged datagram counts as `orphan_fragment`.
- **Test:** `TestReorderedFragmentOfDeniedDatagramDoesNotJoinAllowedOne` (the denied fragment arrived), `TestDatagramSumDetectsAChangedByte`.
