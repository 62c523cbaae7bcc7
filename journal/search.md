# Search

## Problem

Find a name, address, device or label among 1.2 million ports within 1 s, without delaying a change or adding much memory.

## Options

| Option | Memory | Cost for a change | Verdict |
| --- | --- | --- | --- |
| Indexes by address, MAC and label, and trigrams for parts of names | Several entries for each port | Each of them | Not built. Searches are rare, and changes are not. |
| A scan of a snapshot | The nodes that changes copy meanwhile | Those copies | Not built |
| A scan of the live tables, in steps under the read lock | The results | It waits for one step of 1,500 records. | Chosen |

A step compares the stored bytes, and decodes no record. The next one continues by name, so a search finds every resource that exists throughout.

## Measurements

`go run ./benchmarks/state -steps reads` has 1.2 million ports without labels, and 100,000 tenants. Another client commits changes without a pause.
Each figure is the slowest of five searches without a match, in one run on 16 CPUs without steal.

| Variant | Search (ms) | Slowest concurrent change (ms) |
| --- | --- | --- |
| One goroutine | 739 | 1.9 |
| Four shards, by the hash of the tenant's name (chosen) | 213 | 6.7 |

Without a search, the slowest change took 9.6 and 4.4 ms. Three labels on each of 64,000 ports took their tenant's search from 27 ms to 37 and 53 ms.
No run had labels on all ports, or changes at the region's rate.

## What it costs

A change of labels is a change of the port. So it affects the hosts of the port's network, although no entry contains a label.
