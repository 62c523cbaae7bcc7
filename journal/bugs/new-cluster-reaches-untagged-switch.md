# new-cluster-reaches-untagged-switch

A switch of release 0.1.0 that still runs for a former cluster delivers packets of a new one.

- **Status:** closed, because running 0.1.0 is unsupported
- **Found by:** an independent check of the fix of untagged-switch-reaches-new-cluster.
- **Symptom:** A tenant of the former cluster received 20 of 20 datagrams. With a former switch of 0.2.0 it received none.
- **Cause:** 0.1.0 ignores the cluster tag, and switches tunnel to a host that has enrolled but never connected.
- **Fix:** Stop a switch of 0.1.0 before its host enrolls in another cluster. The changelog has that step.
- **Former fix:** In the clusters that it created, 0.3.0 set a reserved bit of the Geneve option header, which 0.1.0 rejects.
  RFC 8926 says that senders clear those bits, so 0.4.0 clears it. Receivers ignore it.
- **Test:** None. The faulty code is that of 0.1.0.
