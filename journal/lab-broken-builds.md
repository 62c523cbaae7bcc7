# Broken builds that the lab passed

## Problem

Deliberately broken daemons passed the lab of 766c48d: without any fsync, without a table store, with a receive buffer
that lost 5% of the packets, without a source address check, and with a port range that was off by one.

## Observing syncs

A power loss is simulated by writing back an image of each file. The daemon updated that image in a hook beside its
`fsync`, so deleting the `fsync` changed nothing. The hook also needed a build tag, so the shipped code was not tested.

| Option | Verdict |
| --- | --- |
| A FUSE file system, or device-mapper | Not built. It needs root or a helper program, and the lab runs without them. |
| `cachestat(2)` at the kill | Not built. It says which pages are dirty, but not what they held before. |
| `ptrace` | Not built. It takes over the stop signals, by which the lab pauses a node. |
| seccomp user notification | Chosen. It needs no privilege, suspends only three system calls, and works on any build. |

The notification comes before the call, so the lab copies the file then. Holding the notification stalls the sync, which
the lab uses to make a power loss interrupt a write. The table store writes through `io_submit` with `RWF_DSYNC`, so the
lab reads that request from the process's memory. A file that was never synced is now truncated; before, it was kept.
Directory syncs are still not modelled: creations and renames survive every simulated power loss.

Without an fsync of the Raft log, the replicas find their logs shorter than their end marks and stop serving. The run
then fails `run/completeness`, not a safety check.

## Socket overflows

One counted drop excused every loss on that host for about 3 s. The first idea was one packet for each drop. That is
wrong, because the kernel counts a segmented datagram of up to 64 packets once. A drop now explains at most 64 packets of
one sender. That alone would pass the tiny buffer, whose drops are all counted, so the share is also limited to 1%.

## Boundary probes

Background flows use eight service ports and true source addresses, so they never test the edge of a range. The lab now
searches the model every 50 ms for two adjacent ports with different verdicts, and for an allowed flow to send with a wrong
MAC and a wrong IP address. Half of those stay on one host, because between hosts the receiver's check hides the sender's.

`remote_network` is in `atomicity`, not in `reference`, so that `reference` stays comparable between releases.

## TCP

The lab sent one SYN and then segments with sequence number 0. Tracking each flow's numbers across shards would need
the shards to exchange state. Instead both ends repeat their first segment of data, which is a valid retransmission
whatever was lost, and each end leaves the handshake on what its own shard has received.
