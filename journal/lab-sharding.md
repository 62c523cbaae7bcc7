# Sharding the lab

## Problem

The same command on up to 1,000 machines must run one workload. No lab process may accept commands from
the network, clocks differ by tens of milliseconds, and a machine may have only one address.

## Decisions

| Question | Chosen | Rejected without building it |
| --- | --- | --- |
| Who sends changes? | Shard 0 sends all of them and receives all applied reports. Every latency and the whole linearizability history are on one clock. | Dividing tenants among shards. Dependencies between tenants would need messages, and clock error would blur the real-time order. |
| Who generates packets? | Every shard runs the same seeded generator and keeps its own hosts' packets. | A generator per shard with a share of the rate. The skew would depend on the number of shards. |
| How do shards agree? | Shard 0 publishes an append-only list of values. | Every shard asking the API for the leader. One that asks just after the kill would find the next leader and kill it too. |
| How is one of many switches on an IP cut off? | It dials a relay of its own, whose listener can be blocked. | Blocking the IP at the replicas, which cuts off the whole machine. |

The relay needed `fabric-switch run --static-controllers`, because a switch otherwise learns the
replicas' real addresses and dials them directly.

## What the first runs found

Both were errors of the checker, and neither appears on one machine.

- It took the first delivery of a connection in file order. After a port moved between shards, 57 valid
  replies among 5 million deliveries seemed to precede their requests.
- A cut-off switch sent for a port that had moved to another host with the same IP address, and the
  receiver accepted it. Receivers compare only the outer IP address, so hosts that share one cannot be
  told apart. That is a real limit of shared addresses, and the checker now allows exactly that case.

## Result

`reference` at scale 1.0, seed 1, for 60 s, across four network namespaces on one 8-core machine (`472305a`):

    go test ./test/lab -v -run TestShardedWorkload -sharded-workload "$PWD/workload"

It had 0 violations at the exact time bounds, in 18,074 changes, 6,320,530 packets and 60 host faults.
It is a test of correctness only. Four labs and the bridge saturated the machine: 94,800 of 100,000
packets/s were sent in time, changes queued behind their tenant's earlier ones (p50 82 ms, p99 9.7 s,
1,230 missed), and the slowest catch-up took 4.8 s of the 5 s allowed.

`reference` at scale 0.05 also passed for 10 s with 64 shards on loopback addresses.

## Dedicated machines

With a replica, switches, the client and all applied reports on machine 0, a latency included the report's trip through
that machine's saturated link. A prototype on 107 machines, running 766c48d's daemons on `wide-network`, had a p99 of 472 ms for
wide changes in that layout, 516 ms with dedicated machines alone, and 234 to 555 ms with local timestamps too. So the gain is within the
variation between runs, and is unmeasured for this implementation, which has run only in network namespaces.

The prototype sent the timestamped reports to machine 0 in batches. Here each shard records its own, as it does its packets. That needs
no further connection, and the checker already allowed for the clock error. The price is that this error now applies to latencies.
