# Streaming large deltas

## Problem

A resync was one frame of at most 128 MiB, so a larger table never arrived. A switch saw no progress within a frame, so on a slow link it
downloaded from every replica at once. A large delta was copied under the reconciler's mutex, and one above 32 MiB closed the stream.

## Design

- Chunks are plain byte ranges of the updates, and the `Delta` after them commits them. Applying each chunk to a private table would save
  a copy, but needs chunks that end between instructions, and the store needs the whole delta anyway. It was [built later](table-store.md#large-tables-and-compaction).
- The replica writes a chunk once the socket has taken the last one, from updates that all sessions share. A third of its processors may do so at a time.
- Any bytes of a partial frame postpone the switch's hedge and timeout, also from a replica that sends no chunks.
- A queue overflow during a transfer closes the stream only after the acknowledgment. Otherwise a slow link would never finish.
- A revocation does not overtake a large delta to the same host: the table would then belong to no version.

## Figures

`go test ./test/recovery -run '^$' -bench ResyncOfLargeTable -benchtime 3x` on 8 shared cores: 30,720 ports with 4 KiB of group names,
near the most that commits accept, take 3.2 s from the kill until the restarted switch enforces the next version. Its peak RSS is 529 MiB.
Before commits had that limit, a resync of 148.6 MB arrived in 7.7 s at a load average of 110.
