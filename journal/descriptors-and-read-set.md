# Descriptors of kinds, and one read set

## Problem

A new kind of resource needed changes in about 54 files. Snapshots, forks, listings, deletion, routes and commands each had their own list of kinds,
and nothing failed when one list lacked a kind. A preparation also checked each dependency outside its tenant with separate code, so a new
dependency without a check gave a wrong result only under concurrency.

## Descriptors

One descriptor holds all that generic code needs of a kind (`kinds.go`). Its storage is a separate part (`kinds_storage.go`), so that storage can
change without the operations. Tests of completeness in `intent`, `compiler`, `cli`, `policyfile` and `test/architecture` name each missing hook.

The list in [CONTRIBUTING.md](../CONTRIBUTING.md) was checked by adding a kind of a network and removing it again. It took 15 files, two tables of
roles in tests, and the manual. That exercise found a bug: a new kind's fields were accepted in `update_fields` at level 3. A kind of the provider was not tried.

References between records and the keys of ordered indexes are still written by hand.

## Read set

| Option | Result |
| --- | --- |
| A field and a check for each dependency | A forgotten check is silent. |
| One version for all shared state | Any change of a host or a token voids every preparation. |
| **Record each read with the function that made it** | The applier repeats the reads, and compares the values. |

A fork reaches shared state only through `observe`, which records, or `getSharedTables`, which voids the preparation. So a forgotten dependency costs
time and not correctness. `TestTransactionsOfForksCanReadNoNewField` fails for a new field of `State` until someone classifies it. The code did not become shorter.

## Match fields

The switch and the conflict check take the bounds of a rule from one function, `flowtable.Rule.GetBounds`. A table of closures would add an indirect
call for each field of each comparison.

## Cost

`BenchmarkChange` of `make benchmark-compiler` against 3a5bb6d, on a busy machine: 95 alternating pairs of runs with 10,000 changes and two processors.
It includes the compiler and the storage, which changed in the same period.

| Case | Median ratio of times | 95% interval, by bootstrap |
| --- | --- | --- |
| 10 ports | 1.02 | 0.97 to 1.09 |
| 5,000 rules | 1.00 | 0.94 to 1.07 |
| Spoke of 500 peers | 1.06 | 1.01 to 1.10 |

So a small change may be a few percent slower. A profile of the spoke shows no single cause. With 10,000 ports, the median of five runs fell from 22.0 to 13.9 µs.
