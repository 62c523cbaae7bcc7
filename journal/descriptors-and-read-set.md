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

`BenchmarkChange` of `make benchmark-compiler`, 30,000 changes a run, five alternating runs on a shared machine. It includes the compiler's work, which
changed in the same period. The figures are medians in µs.

| Case | 3a5bb6d | With descriptors |
| --- | --- | --- |
| 10 ports | 12.0 | 13.6 |
| 10,000 ports | 20.5 | 12.1 |
| 5,000 rules | 11.6 | 12.3 |
| Reference | 14.9 | 12.4 |
| Spoke of 500 peers | 11.8 | 12.5 |

The runs of one program vary by more than the differences between the small cases, so they do not exclude a loss of about 10%.
