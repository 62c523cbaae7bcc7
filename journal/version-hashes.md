# Version hashes

## Problem

A version number identified a state only as long as no commit was lost and every replica computed the same results.
Both failed: a rolled-back disk reused numbers in the same term, and two Go releases disagreed about a name.

## Decisions

**A chain, not a digest of the state.** A digest needs a canonical encoding of every record, updated on each write. The
chain hashes the logged bytes and the integers that Apply decides, with XXH3. It starts at the version that raises the
level, so it is equal whenever a replica was upgraded. 64 bits suffice, because replicas are trusted and witnesses have an HMAC.

**Hashes alone miss a rejection.** A replica that rejects an entry which the others accept only seems to lag. Summaries
therefore carry the log index, which also works at level 1. Under load only the rejecting side could see the difference,
and a test with continuous commits timed out. Each side now tells the other what it has proven.

**One anchor per report.** A hash for each acknowledgment would more than double a report. One version and hash cover all lower
versions. It is the report's highest version, not the sender's latest, so the receiver rarely waits. Deferred
reports are bounded, and a resend of all versions every 5 s replaces dropped ones.

**Stopping needs a majority that agrees with itself.** With three different states, "differs from most" would stop
all three and leave nothing to back up. They refuse requests instead.

**Raft needs its own comparison.** A random schedule returned the holders of lost commits to a majority that had moved on.
Their evidence made the rolled-back voter discard its log, and neither history had a quorum. The first fix compared the
ranges of terms, and failed its test: both histories had elected leaders of the same term. Evidence now names the last committed
command by its proposer's nonce and sequence number, and diverged peers exchange no Raft message.

## Retention by time

262,144 hashes last 52 s at 5,000 changes/s, and an older commit proof goes unchecked. Raising the count to 4.5 million would add 36 MB that do not compress to every
old cluster's snapshots and backups. From level 4 the chain instead records the time of one version a minute, and keeps the hashes since the last such version that is
over 15 minutes old. A clock step counts as age, so the worst case is the former count. The cap of 8,388,608 is 64 MiB.
