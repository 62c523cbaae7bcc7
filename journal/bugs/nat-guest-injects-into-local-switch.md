# nat-guest-injects-into-local-switch

A guest behind a host's NAT sent as a remote port through that host's own switch.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** A Geneve packet with a peer's source address, sent to the host's tunnel address, reached a tenant's VM.
- **Cause:** The tunnel socket accepted datagrams from any device, and the host filter saw only packets that leave the host.
- **Fix:** With `--tap`, the switch reads each datagram's device from `IP_PKTINFO`. It accepts `lo`, the tunnel address's device, a device
  with any route to the source, and one on which a probe was answered; `--underlay-devices` overrides the last two. Other packets,
  connection entries included, count as `foreign_device`. A strict `fib` rule in nftables was rejected, because it drops asymmetric traffic.
- **Cost:** One more control message per receive (not measured), and a listing of the routes after each change. A device with no route to a
  peer loses packets until a probe has been answered through it.
- **Test:** `TestContainerCannotSendAsPeerToItsOwnHost` (the server received the forged datagram),
  `TestAsymmetricUnderlayCarriesTunnelPackets`.
