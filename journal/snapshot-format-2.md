# Snapshot format 2 and exact level-1 behavior

## Problem

Format 1 was a gob stream of the live record types. Renaming `Allow` would have loaded every rule as a denial, and a new
field would have been dropped silently by an older replica. `Apply` also called `unicode.IsPrint`, so two builds could diverge.

## Decisions

- The body is one protobuf message, written and read an element at a time. Building the whole message would copy the state. An
  unknown section, or an unknown field of an element, is an error.
- Format 1 has frozen types. Extra gob fields were rejected: an old replica would drop them, and states would differ after the raise.
- The raise does not rewrite records or history. Each history chunk names its format, and two numbers (the last version and id of
  level 1) bound what level 1 did not record. The raise must be alone in its transaction, so no transaction spans two levels.
- Besides `unicode.IsPrint`, `%q` in stored rejections uses the Unicode tables, and the syntax of the address parsers is not frozen.
  `text.go` has equivalents, fuzzed against Go 1.26.

## Evidence

`scripts/write-level1-trace` runs 40,000 seeded transactions in 766c48d, and records digests of every result, rejection and
snapshot. This build gives the same digests. The first comparison differed only because the trace printed a quota through its JSON tags.

The level-2 checks of input first ran before an operation, which changed the error for input that both levels reject. They now run after it.

## Awaited hosts

The first design computed a deletion's or a moved rule's earlier versions when asked, from each network's latest change. A later
change could then turn an enforced version pending. They are now fixed at the commit, in the history entry.

A fence requires its host's last departure only of hosts that held some segment before it, so a registered host that never
connected does not block it. A switch reaches a version that does not affect it only with the next empty delta, up to 3 s later,
so `Change.AwaitsOtherHosts` asks for those at once.
