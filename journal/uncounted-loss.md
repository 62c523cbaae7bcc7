# Allowed packets that vanish without a counted drop

## Problem

When the switches lacked CPU time, `fail_static/allowed_traffic` reported packets as `lost`: no fault and no kernel drop explained them.
One run of the previous release had 5,475, and [250 switches on one CPU](light-packet-load.md) had up to 282,000.

## Reproduction

All figures are single runs on 3 CPUs of a busy 8-vCPU VM, with stores on tmpfs. Five runs with 250 switches did not reproduce it.
The lab itself was starved and sent at most 132,000 packets/s. In three of them its own sockets overflowed, which is counted.
The switches must be slow while the lab is fast. Twenty suffice:

    fabric-lab generate wide-network --scale 0.01 --duration 3s --packet-rate 120000 --no-host-churn --seed 2 --output-directory W
    fabric-lab run --workload W --output-directory R --store-directory /dev/shm --switch-cpus 1 --switch-nice 19 --final-tables 2

From the start of the replay, two busy loops ran on the switches' CPU, and the lab ran on the other two. The switches got 0.15 cores together.

## Cause

The lab stopped the switches once it had read the final tables, at least 200 ms after the last injection. Starved switches then still
held up to 15 s of work, mostly in their scheduler queues. No kernel drop occurred in any run below. Each injected about 362,000 packets.
The first count is the checker's verdict on the same history without the deliveries after the former end of the run.

| The lab waits for | `lost` at the former end | `lost` after the wait |
| --- | --- | --- |
| Nothing | 139,173 | |
| Empty sockets, and 200 ms without a delivery | 120,321; 149,209 | 24,426; 24,681 |
| The same, and then 6 s without the busy loops | 154,791 | 0 |
| Empty sockets, no delivery, and each switch once without a runnable thread (chosen) | 163,392; 170,660 | 0; 0 |

The second row was a wrong guess. A switch empties its sockets into its scheduler queues first, and can then wait longer than 200 ms for a CPU.

The third run also read the switches' metrics. They account for each of its 362,416 packets, so the product discarded none without a reason:

| Switches' counters | Packets | Checker |
| --- | --- | --- |
| Delivered | 241,641 | 241,641 `delivered` |
| `ingress_denied` 64,410, `unknown_port` 42,727, `no_destination` 8,242, `egress_denied` 4,691, `stale_tunnel` 589, `spoofed_source` 116 | 120,775 | 120,775 `denied` |
| `overload`, `socket_queue`, `send_failed` | 0 | 0 `lost` |

## Fix

The lab waits as in the last row, for at most 20 s. The checker is unchanged: it judges the late deliveries too, and a packet that is
still queued at the timeout is `lost`. `max_packet_transit_ms` now shows the real delay, 17 s in these runs instead of 7 s.
A queue length in the switch's metrics would be more direct, but the lab's switches serve no metrics by default.

## Open

- The run with 5,475 packets and those with 250 switches were not analysed, so this cause is only presumed for them.
- Each shard waits only for its own switches. Packets for a shard that has already stopped can still count as `lost`.
- A switch counts an overflow of its scheduler queues as `overload`. The checker [now reads that counter](bugs/starved-switches.md), which confirmed the soak's cause below.

## The soak

`soak` at 94da39b (seed 311, 15,000 changes/s, 0.3% steal) failed `allowed_traffic` with 114,893 packets, while the switches used 15.7 of
their 16 CPUs. All belong to one flow of 7,400 packets/s. Its transit time rose for 16 s to 15.8 s, no packet of the next 15 s arrived, and then all did.
That matches a port's queue that overflows and admits nothing until it has drained. The switch counts such drops as `overload`, but the
lab does not read that counter, so this cause is inferred. It is not fixed. Two questions are open: why that switch forwarded only a few
thousand packets a second, and whether the queue should limit a frame's age rather than only its bytes.
