# The region on many machines

## Questions

One machine cannot answer these, because its hosts share the replicas' CPUs and have no network between them.

1. With a round trip of milliseconds, a commit of 0.3.0 took four times the roofline's. Where does that time go now? The smallest
   layout that shows it is `region` at scale 0.25: a client, three voters, and twelve machines with 625 real switches each.
2. Do relays lower the latency once the voters' machines are the limit, and from how many hosts on? This needs both layouts at
   2,000, 10,000 and 30,000 hosts, with a machine for each relay.
