# Reads at a region's size

## Problem

The first page of every list, export, watch and console page should arrive within 1 s at 30,000 hosts and 100,000 tenants, without delaying a change.

## Method

`go run ./benchmarks/state -steps reads,tenants` loads the region into three replicas, without switches. It repeats each read while another client commits
small changes, and reports the slowest of each. `-steps serve` keeps the cluster running for `fabricctl` and for `BenchmarkPages` in `test/console`.
The runs shared 16 CPUs with other work, so single figures vary by a factor of two. Without switches, status and enforcement have no acknowledgments to read.

## Results

| Read | Bytes | Slowest in ms, two runs | Slowest concurrent change in ms, second run |
| --- | --- | --- | --- |
| None | | | 4 |
| `/v1/hosts` | 5.2 M | 400, 247 | 7 |
| The largest tenant's policy | 10.9 M | 388, 238 | 9 |
| `/metrics` | 92 k | 361, 215 | 13 |
| `/v1/status` | 391 k | 320, 221 | 2 |
| `/v1/pending` | 21 k | 305, 167 | 6 |
| The largest tenant's ports | 3.4 M | 136, 82 | 5 |
| `/v1/tokens` | 2.0 M | 117, 61 | 28 |
| `/v1/tenants` | 5.9 M | 61, 79 | 19 |
| `/v1/history`, with five queries | up to 1.4 M | 34, 49 | 11 |
| `/v1/versions/{version}` | up to 462 k | 12, 10 | 3 |
| A whole backup | 93 M | 10,400, 9,600 | 39 |

A watch sent its first 64 kB within 3 ms. With all their pages, `fabricctl` took 913 ms for the tenants, 611 ms for the hosts, 832 ms for the largest export
and 1,276 ms for that tenant's ports.

The console was the worst. It also showed only the API's first page, which is 20,000 hosts or tenants. It now summarizes all hosts by rack, and pages through the tenants.

| Console page | Before, ms | After, ms |
| --- | --- | --- |
| Overview | 1,184 | 670 |
| Hosts | 1,448 | 696 |
| Tenants | 483 | 178 |
| The largest tenant | 1,005 | 550 |
| One host | 302 | 140 |
| Trace | 383 | 145 |

All pages halved, and the machine had less other load in the second run: **these figures show no gain in time**, only that the complete pages fit into 1 s.

## What remains

- The lists of tenants and tokens build a page of 20,000 items under the state's read lock. That delayed a change by up to 28 ms, and now runs on all processors.
- Every open watch polls each 50 ms. A tenant's idle watch no longer scans other tenants' versions, but 100,000 open watches were not measured.
- A restore report now lists the hosts outside the lock. It was not timed at this size.
- A backup decodes up to 512 MiB of stored history, and allocates 3.3 GB for that. Its replica then collects once a second for 5 s. The slowest change during one took 107 ms, and 40 ms
  in a later run, which captured the sections in parallel.

At 3b711f71 and later, on 16 CPUs of a busy machine, the slowest first page was the largest tenant's policy at an earlier version: 579 and 627 ms. In the quieter of those two runs, the slowest concurrent change
took 5 ms for the tenants, 3 for the tokens, at most 17 for any other read but one of the history (55), and 24 without any read. The other run had delays of up to 380 ms, also beside a read of 1 kB.
