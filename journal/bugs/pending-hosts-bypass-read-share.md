# pending-hosts-bypass-read-share

A tenant's queries for 1,000 versions on hosts that were down used CPU time and memory without a limit.

- **Status:** fixed
- **Found by:** an independent check of the API and its clients.
- **Symptom:** With 2,000 hosts, five requests took 15 s of CPU time and 277 MiB.
- **Cause:** Only reading the requirements was charged, the reservation never grew, and each version got a list of hosts that a tenant never sees.
- **Fix:** Each unsatisfied requirement is charged and reserved, and a tenant's answer is built from one host.
- **Cost:** A wait that exceeds its memory pool is answered at once, as pending. The Go client repeats it.
- **Test:** `TestEnforcementQueryIsChargedForItsPendingHosts` failed without the fix.
