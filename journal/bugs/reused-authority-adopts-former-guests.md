# reused-authority-adopts-former-guests

A new cluster with a former cluster's CA attached that cluster's guests to its own ports.

- **Status:** fixed
- **Found by:** an independent check of public bug reports and library contracts.
- **Symptom:** After `init --authority-directory`, a VM of the former cluster exchanged datagrams with a tenant of the new one.
- **Cause:** A switch derives its cluster id from its certificate's authority key identifier, which was equal in both clusters. Each cluster
  also accepted the other's certificates.
- **Fix:** With a supplied CA, `init` draws a cluster id. It is a PEM block after the CA's key, so joins, backups and restores carry it with
  no new format. Every certificate has it as its subject's serial number, which both ends of a handshake and signed requests compare. Host
  certificates also have it as their authority key identifier. Existing clusters and generated CAs have the empty id, and nothing changes
  for them.
- **Cost:** A host certificate that was signed with the supplied CA outside the cluster is refused, so the lab signs with the first
  replica's authority. Two existing clusters that share a CA keep their common id.
- **Test:** `TestClustersWithOneCAHaveDifferentIDs` (the identifiers were equal), `TestClustersWithOneCARefuseEachOther`.
