# pending-hosts-bypass-read-share

A tenant's queries for 1,000 versions on hosts that were down used CPU time and memory without a limit.

- **Status:** fixed
- **Found by:** an independent check of the API and its clients.
- **Symptom:** With 2,000 hosts, five requests took 15 s of CPU time and 277 MiB.
- **Cause:** Only reading the requirements was charged, the reservation never grew, and each version got a list of hosts that a tenant never sees.
- **Fix:** Each unsatisfied requirement is charged and reserved, and a tenant's answer is built from one host.
  A first attempt reserved only after all versions had been read, and the peak still grew by 300 MiB. The reservation now grows
  with each read; when it is refused, the versions read so far are answered and freed. The peak grew by 123 MiB in one run.
- **Cost:** A wait that exceeds its memory pool is answered at once, as pending. The Go client repeats it.
- **Test:** `TestEnforcementQueryIsChargedForItsPendingHosts` failed without the fix, and
  `TestQueryWithoutMemoryAnswersBeforeItReadsMoreRequirements` without its second part.
