# When a TAP device is deleted

## Problem

A device went with its port's binding and took the VM's macvtap device along, so a mistaken `port unbind` needed a power cycle.
The opposite fault existed too: a device outlived its cluster, and became the port that had the same id in the next one.

## Finding out whether a guest is attached

A table does not tell a deleted port from an unbound one, so the guest decides.

| Option | Problem |
| --- | --- |
| Keep every device for a fixed time | Any limit is wrong for some mistake, and unused devices pile up. |
| List the upper devices | Misses a macvlan device in another namespace. |
| The TAP device's unicast addresses or promiscuity count | Misses a guest whose device is down. |
| Create a macvlan device in passthru mode | Chosen. It succeeds only without other upper devices, and then blocks new ones until the deletion. |

A retained device stays open, so the guest keeps its carrier and lease. It is not read, and its queue is discarded when the port returns.

The alias now names the cluster. A device of 766c48d is kept only if the table store is of this cluster. Foreign devices are
deleted before the first table can be stored, or a crash in between would vouch for them. The first version of the test passed on
766c48d, because that deletes a device whose port is not in its first table. The fault needs the port to exist before the switch starts.

## Measurements

All on a shared 8-core VM with a load average of 8 to 20.

A deletion takes the kernel about 30 ms, so deletions now run concurrently and after creations. The times are from the API call until the device is up:

| | 766c48d | Now |
| --- | --- | --- |
| One port after deleting 20 (5 runs) | 543 to 632 ms | 10 to 29 ms |
| One port after deleting 100 (1 run) | 2,876 ms | 28 ms |
| 20 ports at once (5 runs) | 43 to 125 ms | 63 to 145 ms |
| 100 ports at once (1 run) | 424 ms | 845 ms |

Bulk creation became slower. Each device now also gets an nftables chain and a tc filter.

The packages ran under systemd 252 in systemd-nspawn, once. A namespace guest with dhcpcd pinged its gateway for 12 s:

| | Lost pings | Carrier changes |
| --- | --- | --- |
| Restart of 766c48d | 223 of 464 | 2 |
| The restart that upgrades it | 184 of 471 | 2 |
| Restart with the descriptor store | 1 of 475 | 0 |
| SIGKILL with the descriptor store | 0 of 483 | 0 |

The container then booted without a controller. The switch was ready after 1.09 s, libvirtd started 6 ms later, and its autostart
QEMU VM ran and was answered by the gateway. Its macvtap device survived an unbind, and `dpkg --purge` left no device and no table.
The container had no udev, KVM or vhost-net.
