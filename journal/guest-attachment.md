# How a guest attaches

A TAP device has one file descriptor side, and both the switch and QEMU need one. The options were
compared by their properties, not measured:

| Option | Problem |
| --- | --- |
| Move the TAP device into the guest's namespace | A restarted switch cannot find it there. No use for QEMU. |
| QEMU owns the TAP device, and the switch uses a packet socket on it | The device's life is QEMU's, not the port's. |
| A Linux bridge between two TAP devices | One bridge per port, with MAC learning and netfilter hooks. |
| macvtap or macvlan on top of the switch's persistent TAP device | Chosen. Works alike for QEMU, libvirt and namespaces, and keeps offloads. |

Two hazards found in review:

- The guest chooses where an offloaded checksum is stored. If the switch passed that request on, the
  checksum could overwrite the destination port after the policy check. The switch completes it before
  parsing, and builds its own virtio-net header for TSO frames.
- A macvtap device with no open queue passes frames to the host's IP stack, with addresses that a
  tenant chose. At first only the documented steps set `rp_filter`. A test without that step delivered a
  tenant's ping to the host, so the switch now enables the filter itself. It sets the default for new
  devices, because setting each device after a netlink notification would leave a window.

## Check with a real guest

QEMU 7.2 (software emulation) ran Debian's unmodified 6.1 cloud kernel with virtio-net, attached by the
commands in `docs/attaching-vms.md` and booted from an initramfs. Two tenants had servers on equal addresses on a second switch.

- `udhcpc` got the address, MTU 1,430, the default route and the DNS server.
- Pings of the gateway and the server worked, also with 9,000 bytes. `curl` reached its own tenant's
  server on the allowed port, and timed out on a denied one.
- `iperf3` worked in both directions with no TCP checksum error in the guest. During `--bidir` (about
  900 Mbit/s in total) the rule was deleted, and both directions fell to 0. The guest's very first
  upload reached only 17 Mbit/s, without retransmissions, on a machine with a load average of 85. That was not investigated.
- `tshark` decoded all 40 captured tunnel packets as Geneve, with the option and the inner frames.

The libvirt fragment describes the same macvtap device, but was not run under libvirt.
