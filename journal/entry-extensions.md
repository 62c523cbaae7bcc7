# New fields in table entries

## Problem

Feature level 2 adds port limits, a port's previous host, a host's privileged tunnel port, and groups of another network.
Digests cover an entry's bytes, and a switch of 766c48d refuses an entry with unknown bytes.

## Options

| Option | Cost |
| --- | --- |
| A second encoding of all entries, such as protobuf | Raising the level would change every digest and resend 1.5 million entries at once. Protobuf has no canonical encoding, and the packet path reads entries in place. |
| Optional tagged fields after the fixed ones | An entry without them keeps its bytes, so the raise changes no table, and stored tables open unchanged. |

The second was chosen; the first was not built. Later match fields take further tags.

Groups are still names. A switch treats them as opaque byte strings, so the controller can later send a short id in
their place without a new format. That belongs with the quota on table bytes, which is what gains from it. The
classifier did not need it: see [classifier](classifier.md).
