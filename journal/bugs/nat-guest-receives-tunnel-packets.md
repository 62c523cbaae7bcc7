# nat-guest-receives-tunnel-packets

A guest behind a host's NAT diverted a peer's tunnel packets to itself.

- **Status:** fixed
- **Found by:** an independent check of the packet fixes.
- **Symptom:** After datagrams from port 6081 to the peer's source ports, the guest read a tenant's packets, and the tenant got none.
- **Cause:** Masquerading kept the port, so the tunnel packets were the replies of its NAT entries. Only the source ports were reserved.
- **Fix:** Both tables drop every datagram from the tunnel address and port, also a local user's masqueraded one, and the switch deletes
  such NAT entries at its start. `Persist` compares the rules, not their number. A probe reply counts only from the probed address. No guest
  sees a probe any more, except between the first start after an upgrade and that deletion.
- **Cost:** One more nftables rule for each outgoing packet (not measured).
- **Test:** `TestMasqueradingCannotDivertTunnelPackets` (no ping passed), `TestPersistReplacesOnlyDifferentRules` (the former rules stayed).
  `TestReplyFromAnotherAddressIsIgnored` did not run without the fix.
