# Prometheus alerting rules. docs/monitoring.md gives the first step for each alert.
groups:
  - name: fabric
    # The default of one minute would add up to two minutes to each alert.
    interval: 5s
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

      - alert: FabricReplicaUnreachable
        expr: max(fabric_consensus_voters - fabric_consensus_reachable_voters) > 0 or max(fabric_consensus_unreachable_learners) > 0
        for: 30s
        labels:
          severity: warning
        annotations:
          summary: A replica cannot reach {{ $value }} of the others. Run fabricctl status.

      - alert: FabricRelayUnreachable
        expr: max(fabric_consensus_unreachable_relays and fabric_consensus_has_quorum == 1) > 0
        for: 30s
        labels:
          severity: warning
        annotations:
          summary: A voter cannot reach {{ $value }} of the relays. Run fabricctl status.

      - alert: FabricVotersServeSwitches
        expr: >-
          sum(fabric_reconciler_switches and fabric_consensus_is_relay == 0 and fabric_consensus_relays > 0)
          > sum(fabric_reconciler_switches) / 10
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: The voters serve {{ $value }} switches, although the cluster has relays. Run fabricctl status.

      # The second term is the leader's own failure, after which some follower must reach a majority.
      - alert: FabricQuorumAtRisk
        expr: >-
          max((fabric_consensus_reachable_voters < fabric_consensus_voters or fabric_consensus_reachable_voters == 2)
          and fabric_consensus_is_leader == 1)
          <= floor(max(fabric_consensus_voters) / 2) + 1
          or max(fabric_consensus_reachable_voters and fabric_consensus_is_follower == 1)
          <= floor(max(fabric_consensus_voters) / 2) + 1
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: Only {{ $value }} replicas are reachable. One more failure stops policy changes.

      - alert: FabricReplicaStorageFailed
        expr: fabric_consensus_storage_failed == 1
        labels:
          severity: critical
        annotations:
          summary: Replica {{ $labels.instance }} cannot write its data directory.

      - alert: FabricUsageNotStored
        expr: fabric_usage_catching_up == 1 or rate(fabric_usage_failed_collections_total[5m]) > 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: Replica {{ $labels.instance }} lacks usage records, or cannot store them on a majority.

      - alert: FabricCommittedChangeLost
        expr: >-
          fabric_consensus_diverged_witnesses_total > 0
          or sum without (reason) (fabric_unverified_machines{reason="diverged"}) > 0
        labels:
          severity: critical
        annotations:
          summary: Replica {{ $labels.instance }} was shown a committed version that the cluster lacks.

      - alert: FabricReplicasDiverged
        expr: fabric_replica_differing_peers > 0
        labels:
          severity: critical
        annotations:
          summary: The state of replica {{ $labels.instance }} differs from that of another replica.

      - alert: FabricDuplicateHost
        expr: max(fabric_unverified_machines{reason="duplicate"}) > 0
        labels:
          severity: critical
        annotations:
          summary: Two machines use the credentials of one host. Run fabricctl host list.

      - alert: FabricUnregisteredMachine
        expr: max(fabric_unverified_machines{reason="unregistered"}) > 0
        labels:
          severity: critical
        annotations:
          summary: A machine that the restored backup lacks still forwards packets. Run fabricctl host list.

      - alert: FabricHostDisconnected
        expr: >-
          min(fabric_disconnected_hosts_with_ports and fabric_consensus_has_quorum == 1) > 0
          and max(fabric_longest_host_disconnection_seconds) >= 30
        labels:
          severity: critical
        annotations:
          summary: The switches of {{ $value }} hosts with ports are disconnected. Run fabricctl host list --disconnected.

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

      - alert: FabricTunnelBlocked
        expr: max(fabric_blocked_tunnels) > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} tunnels between connected hosts carry no packets. Run fabricctl status."

      - alert: FabricAPIOverloaded
        # One scrape that finds the queue empty must not restart the interval.
        expr: fabric_api_queued_transactions > 0 or max_over_time(fabric_api_queued_transactions[20s]) > 0
        for: 30s
        labels:
          severity: warning
        annotations:
          summary: Transactions are queueing on replica {{ $labels.instance }}.

      - alert: FabricSwitchesRefused
        expr: sum by (instance, reason) (rate(fabric_acceptor_refusals_total{reason=~"descriptors|overloaded"}[35s])) > 0
        for: 40s
        labels:
          severity: critical
        annotations:
          summary: Replica {{ $labels.instance }} keeps refusing switches, with the reason {{ $labels.reason }}.

      - alert: FabricSwitchCapacityAtRisk
        expr: >-
          sum(fabric_reconciler_switches) > sum(fabric_acceptor_stream_capacity) - max(fabric_acceptor_stream_capacity)
          and count(fabric_acceptor_stream_capacity) >= 3
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: If a replica failed, the others would have too few file descriptors for all switches.

      - alert: FabricTransactionsFailing
        expr: sum(rate(fabric_api_requests_total{route=~"commit_transaction|commit_batch|create_session|enroll_host", status=~"5.."}[35s])) > 0
        for: 40s
        labels:
          severity: critical
        annotations:
          summary: Transactions keep failing with a server error. Run fabricctl status.

      - alert: FabricCertificateExpiring
        expr: (fabric_controller_certificate_expiry_timestamp_seconds or fabric_switch_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.

      - alert: FabricGatewayDisconnected
        expr: min(fabric_gateways{state="disconnected"} and on (instance) fabric_consensus_has_quorum == 1) > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: The switches of {{ $value }} gateways are disconnected. Run fabricctl host list --gateways.

      - alert: FabricAddressPoolLow
        expr: max by (pool) (fabric_pool_addresses{state="free"}) < 0.05 * max by (pool) (sum by (pool, instance) (fabric_pool_addresses))
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: Address pool {{ $labels.pool }} has only {{ $value }} free addresses. Run fabricctl address-pool list.

      - alert: FabricPublicIPsDisabled
        expr: max(fabric_disabled_public_ips) > 0
        labels:
          severity: critical
        annotations:
          summary: A restore has disabled {{ $value }} public IPs. Run fabricctl backup restore-status.

      - alert: FabricGuestServicesUnavailable
        expr: fabric_switch_services_available == 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: The guests of {{ $labels.instance }} get no metadata. Its /readyz?verbose says why.

      - alert: FabricGatewayNotForwarding
        expr: fabric_switch_gateway_forwarding == 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: Gateway {{ $labels.instance }} does not forward. Its /readyz?verbose says why.

      - alert: FabricNoGatewayReachable
        expr: fabric_switch_failed_gateways == fabric_switch_gateways or rate(fabric_switch_dropped_packets_total{reason="no_gateway"}[1m]) > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: Host {{ $labels.instance }} reaches no gateway that forwards, so its guests lack the outside.

      - alert: FabricGatewayOverloaded
        expr: >-
          sum by (instance) (rate(fabric_switch_dropped_packets_total{reason=~"overload|gateway_queue|socket_queue|uplink_full"}[1m])) > 100
          and on (instance) fabric_switch_gateway_forwarding
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: Gateway {{ $labels.instance }} drops {{ $value | humanize }} packets a second for lack of workers or bandwidth.
