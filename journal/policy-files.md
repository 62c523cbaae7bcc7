# Policy files

## Problem

A file of 5,000 rules must apply within 1 s, including process start, commit and enforcement. Errors must name
the file, line and field, and no spelling may silently widen a rule.

## Parser

A 5,000-rule file, three runs each on a loaded 8-core machine:

| Library | YAML | The same as JSON |
| --- | --- | --- |
| `goccy/go-yaml`, syntax tree | 195 to 430 ms | 238 to 355 ms |
| `goccy/go-yaml`, into structs | 335 to 361 ms | 489 to 615 ms |
| `go.yaml.in/yaml/v3`, node tree | 55 to 90 ms | 62 to 83 ms |

`goccy/go-yaml` was the starting choice and reads JSON tags, but it would take half of the budget. `yaml/v3`
needs a small mapper from nodes to the API types, which also keeps each field's line. It rejects two forms of
valid JSON, the escape `\/` (which some encoders put in every CIDR) and concatenated values, so those are rewritten.

The first version (commit 5bc00c8) used the library for everything else. With 2,000 switches running, `export` of
5,000 rules took 883 ms and a rewrite of all of them 982 ms, with a worst run of 1,203 ms. I had expected the
controller to dominate, but the client's share was as large. `BenchmarkLargePolicy`, alternating runs:

| Change | Before | After |
| --- | --- | --- |
| Write YAML from the schema instead of through the library's encoder | 321 to 401 ms, 191 MB allocated | 34 to 42 ms, 4 MB |
| Read mapping nodes in place instead of decoding each into a map, and preallocate | 296 to 324 ms, 97 MB | 208 to 214 ms, 50 MB |
| `GOGC=400` on top of that | 208 to 214 ms | 187 to 198 ms; not kept |

Afterwards `make benchmark-cli` gave, as median and worst of three, 104 and 126 ms for the export and 597 and 605 ms for
the rewrite. That run had less competing load, so only the table isolates the gains.

## Semantics

- **Values are validated only by the controller.** A plan remembers the source of each operation and maps the
  problem's operation index and field back to a line, so there is no second validator to drift.
- **Only declared lists are pruned.** Pruning everything that is absent would let a rules-only file delete every port.
- **An empty value is an error, and `null` is absent.** A template with an unset variable yields `remote_cidr:`,
  which as an absent field would match every address.
- **Optimistic concurrency uses the tenant's version.** Versions of single resources cannot detect that a stale
  file recreates a rule that someone else revoked. The cost is a rejection after unrelated changes in the tenant.
- **`apply --wait` with no changes waits for the tenant's last version.** At first it returned success, so
  repeating an apply after a timeout hid that the revocation was still pending.

Of 78 generated variants of a YAML and a JSON sample, none was misread. One rejection was unjustified, `1.0` for an
integer, and is now accepted.
