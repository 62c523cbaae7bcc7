# pending-hosts-bypass-read-share

A tenant's queries for 1,000 versions on hosts that were down used CPU time and memory without a limit.

- **Status:** fixed
- **Found by:** an independent check of the API and its clients.
- **Symptom:** With 2,000 hosts, five requests took 15 s of CPU time and 277 MiB.
- **Cause:** Only reading the requirements was charged, the reservation never grew, and each version got a list of hosts that a tenant never sees.
- **Fix:** A tenant's answer is built from one host. Charging each pending host [was a mistake](pending-hosts-delay-unaffected-waits.md).
  A first attempt reserved only after all versions had been read, and the peak still grew by 300 MiB. The reservation now grows
  with each read; when it is refused, the versions read so far are answered and freed. Since `pending-hosts-delay-unaffected-waits`,
  a tenant's query examines only one unsatisfied requirement per version. In one run with 2,000 hosts, the peak resident size grew by 137 MiB, garbage
  included, and 71 requests took 8.1 s of CPU time on a loaded machine and were charged 2.6 s.
- **Cost:** A wait that exceeds its memory pool was answered at once, as pending, until the fix of [wait-without-memory-ends-early](wait-without-memory-ends-early.md).
- **Test:** `TestTenantsQueryDoesNotListItsPendingHosts` failed without the fix, and
  `TestQueryWithoutMemoryAnswersBeforeItReadsMoreRequirements` without its second part.
  An independent check found that the first passed without the charge for each version, and with all hosts listed (16.3 MiB allocated instead
  of 5.1). It now requires 5 µs for each version and less than 12 MiB, and fails in both cases.
