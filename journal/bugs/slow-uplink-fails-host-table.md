# slow-uplink-fails-host-table

`fabricctl host table` always failed if the switch needed over 5 s to upload its table.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** "no response within 5s", although the route answered a plain HTTP client after 7.4 s.
- **Cause:** The client abandoned each attempt, because the replica sends nothing until it has the whole table.
- **Fix:** Reads from a switch and traces keep an attempt open beside their retries, as writes do. A longer timeout would have delayed the
  failover from a silent replica.
- **Cost:** A retry still makes the switch upload its table again. The upload must fit within `--timeout`.
- **Test:** `TestReadFromASwitchThatExceedsTheAttemptTimeoutSucceeds` failed without the fix.

At 500 kbit/s, a revocation directly after `host table` read as enforced after 2.7 s, and after 0.1 s when a plain HTTP client had read the
table. That fits the cost above: the acknowledgment follows the rest of the retry's upload. The version is pending meanwhile, as guaranteed.
