# Example Prometheus alerting rules. docs/monitoring.md gives the first step for each alert.
groups:
  - name: fabric
    rules:
      - alert: FabricNoQuorum
        expr: absent(fabric_consensus_has_quorum == 1)
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: No controller replica has a quorum. Policy changes are refused.

      - alert: FabricReplicaWithoutQuorum
        expr: fabric_consensus_has_quorum == 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: Replica {{ $labels.instance }} is not in contact with a leader and a majority.

      - alert: FabricReplicaStorageFailed
        expr: fabric_consensus_storage_failed == 1
        labels:
          severity: critical
        annotations:
          summary: Replica {{ $labels.instance }} cannot write its data directory.

      - alert: FabricCommittedChangeLost
        expr: fabric_consensus_diverged_witnesses_total > 0
        labels:
          severity: critical
        annotations:
          summary: Replica {{ $labels.instance }} was shown a committed version that the cluster lacks.

      - alert: FabricChangePending
        expr: max(fabric_oldest_pending_seconds and fabric_consensus_has_quorum == 1) > 2
        labels:
          severity: warning
        annotations:
          summary: A policy change has been pending for {{ $value | humanizeDuration }}. Run fabricctl pending.

      - alert: FabricDigestMismatch
        expr: increase(fabric_reconciler_digest_mismatches_total[15m]) > 0 or increase(fabric_switch_digest_mismatches_total[15m]) > 0
        labels:
          severity: warning
        annotations:
          summary: A flow table did not match its digest, as reported by {{ $labels.instance }}.

      - alert: FabricSwitchStoreFailed
        expr: fabric_switch_store_failed == 1
        labels:
          severity: warning
        annotations:
          summary: Switch {{ $labels.instance }} cannot store its flow table.

      - alert: FabricAPIOverloaded
        expr: fabric_api_queued_transactions > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: Transactions are queueing on replica {{ $labels.instance }}.

      - alert: FabricCertificateExpiring
        expr: (fabric_controller_certificate_expiry_timestamp_seconds or fabric_switch_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.
