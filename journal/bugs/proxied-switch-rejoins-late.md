# proxied-switch-rejoins-late

A switch with a proxy address for each replica rejoined late after a partition behind the proxy.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** It caught up 11 s after the repair.
- **Cause:** The proxy answers keepalives, so a silent stream kept its address for 30 s while the proxy's TCP backed off.
- **Fix:** A static address whose streams have all been silent for 3 s gets one more stream, which is replaced after each further 3 s of silence. The older
  streams stay, so a slow replica loses no work.
- **Cost:** A switch with `--static-controllers` opens a connection to a silent replica every 3 s while no other replica answers.
- **Test:** `TestSwitchWithAProxyForEachReplicaRedialsASilentAddress`, which lacked the version after 5 s without the fix.
