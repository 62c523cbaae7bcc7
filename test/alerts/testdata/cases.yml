# Input of `promtool test rules`. Each case lists every alert that fires.
rule_files: [../../../packaging/alerts.yml]
evaluation_interval: 5s
tests:
  - name: a healthy cluster
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_consensus_voters', values: 5x20}
      - {series: 'fabric_consensus_reachable_voters', values: 5x20}
      - {series: 'fabric_consensus_is_leader', values: 1x20}
      - {series: 'fabric_api_queued_transactions', values: 0 900 0x18}
      - {series: 'fabric_disconnected_hosts_with_ports', values: 0 1 1 0x17}
      - {series: 'fabric_api_requests_total{route="commit_transaction", status="503"}', values: 0 50x19}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples: []
  - name: a single replica
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_consensus_voters', values: 1x20}
      - {series: 'fabric_consensus_reachable_voters', values: 1x20}
      - {series: 'fabric_consensus_is_leader', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
  - name: one of five replicas is dead
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_consensus_voters', values: 5x20}
      - {series: 'fabric_consensus_reachable_voters', values: 5 4x19}
      - {series: 'fabric_consensus_is_leader', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples:
          - {labels: '{alertname="FabricReplicaUnreachable"}', value: 1}
  - name: two of five replicas are dead
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_consensus_voters', values: 5x20}
      - {series: 'fabric_consensus_reachable_voters', values: 5 3x19}
      - {series: 'fabric_consensus_is_leader', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples:
          - {labels: '{alertname="FabricReplicaUnreachable"}', value: 1}
          - {labels: '{alertname="FabricQuorumAtRisk"}', value: 1}
  - name: the followers are cut off from each other, and a learner reaches all voters
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_consensus_voters{instance="leader"}', values: 3x20}
      - {series: 'fabric_consensus_reachable_voters{instance="leader"}', values: 3x20}
      - {series: 'fabric_consensus_is_leader{instance="leader"}', values: 1x20}
      - {series: 'fabric_consensus_voters{instance="follower"}', values: 3x20}
      - {series: 'fabric_consensus_reachable_voters{instance="follower"}', values: 3 2x19}
      - {series: 'fabric_consensus_is_follower{instance="follower"}', values: 1x20}
      - {series: 'fabric_consensus_reachable_voters{instance="learner"}', values: 3x20}
      - {series: 'fabric_consensus_is_follower{instance="learner"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples:
          - {labels: '{alertname="FabricReplicaUnreachable"}', value: 1}
          - {labels: '{alertname="FabricQuorumAtRisk"}', value: 1}
  - name: one follower of five reaches only the leader
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_consensus_voters{instance="isolated"}', values: 5x20}
      - {series: 'fabric_consensus_reachable_voters{instance="isolated"}', values: 2x20}
      - {series: 'fabric_consensus_is_follower{instance="isolated"}', values: 1x20}
      - {series: 'fabric_consensus_reachable_voters{instance="other"}', values: 4x20}
      - {series: 'fabric_consensus_is_follower{instance="other"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples:
          - {labels: '{alertname="FabricReplicaUnreachable"}', value: 1}
  - name: the third replica does not vote
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_consensus_voters', values: 3 2x19}
      - {series: 'fabric_consensus_reachable_voters', values: 3 2x19}
      - {series: 'fabric_consensus_is_leader', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples:
          - {labels: '{alertname="FabricQuorumAtRisk"}', value: 1}
  - name: a replica that does not vote is dead
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_consensus_voters', values: 4x20}
      - {series: 'fabric_consensus_reachable_voters', values: 4x20}
      - {series: 'fabric_consensus_unreachable_learners', values: 0 1x19}
      - {series: 'fabric_consensus_is_leader', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples:
          - {labels: '{alertname="FabricReplicaUnreachable"}', value: 1}
  - name: no quorum
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: '0+0x20'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70s
        exp_samples:
          - {labels: '{alertname="FabricNoQuorum"}', value: 1}
          - {labels: '{alertname="FabricReplicaWithoutQuorum"}', value: 1}
  - name: transactions stay queued, except at some scrapes
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_api_queued_transactions', values: 1870x3 0 1870x3 0 1870x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="FabricAPIOverloaded"}', value: 1}
  - name: batches time out
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_api_requests_total{route="commit_batch", status="503"}', values: 0+10x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="FabricTransactionsFailing"}', value: 1}
  - name: transactions time out
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_api_requests_total{route="commit_transaction", status="503"}', values: 0+10x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="FabricTransactionsFailing"}', value: 1}
  - name: a host with ports is down
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_disconnected_hosts_with_ports', values: 1x20}
      - {series: 'fabric_longest_host_disconnection_seconds', values: 0+5x20}
      - {series: 'fabric_oldest_pending_seconds', values: 0+5x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples:
          - {labels: '{alertname="FabricHostDisconnected"}', value: 1}
          - {labels: '{alertname="FabricChangePending"}', value: 1}
  - name: hosts reboot at overlapping times
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_disconnected_hosts_with_ports', values: 2x20}
      - {series: 'fabric_longest_host_disconnection_seconds', values: 10x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 1m, exp_samples: []}
  - name: a lost version is proved
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_consensus_diverged_witnesses_total', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10s
        exp_samples:
          - {labels: '{alertname="FabricCommittedChangeLost"}', value: 1}
  - name: verdicts outlast a restart of the replicas
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_unverified_machines{reason="diverged"}', values: 1x20}
      - {series: 'fabric_unverified_machines{reason="duplicate"}', values: 1x20}
      - {series: 'fabric_unverified_machines{reason="unregistered"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10s
        exp_samples:
          - {labels: '{alertname="FabricCommittedChangeLost"}', value: 1}
          - {labels: '{alertname="FabricDuplicateHost"}', value: 1}
          - {labels: '{alertname="FabricUnregisteredMachine"}', value: 1}
  - name: states differ
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_replica_differing_peers', values: 1x20}
      - {series: 'fabric_switch_digest_mismatches_total', values: 0 1x19}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10s
        exp_samples:
          - {labels: '{alertname="FabricReplicasDiverged"}', value: 1}
          - {labels: '{alertname="FabricDigestMismatch"}', value: 1}
  - name: a firewall drops the tunnel port for longer than a restart takes
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x30}
      - {series: 'fabric_blocked_tunnels', values: 1x3 0x6 2x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="FabricTunnelBlocked"}', value: 1}
  - name: disks fail
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x20}
      - {series: 'fabric_consensus_storage_failed', values: 1x20}
      - {series: 'fabric_switch_store_failed', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10s
        exp_samples:
          - {labels: '{alertname="FabricReplicaStorageFailed"}', value: 1}
          - {labels: '{alertname="FabricSwitchStoreFailed"}', value: 1}
  - name: no majority stores the usage
    interval: 1m
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x40}
      - {series: 'fabric_usage_failed_collections_total', values: 0+30x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="FabricUsageNotStored"}', value: 1}
  - name: a certificate is not renewed
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x750}
      - {series: 'fabric_switch_certificate_expiry_timestamp_seconds', values: 86400x750}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 61m
        exp_samples:
          - {labels: '{alertname="FabricCertificateExpiring"}', value: 1}
  - name: replicas lack descriptors
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x80}
      - {series: 'fabric_acceptor_refusals_total{instance="a", reason="descriptors"}', values: 0+10x80}
      - {series: 'fabric_acceptor_refusals_total{instance="b", reason="standby_budget"}', values: 0+10x80}
      - {series: 'fabric_acceptor_refusals_total{instance="c", reason="overloaded"}', values: 0x60 500x20}
      - {series: 'fabric_acceptor_stream_capacity{instance="a"}', values: 100x80}
      - {series: 'fabric_acceptor_stream_capacity{instance="b"}', values: 100x80}
      - {series: 'fabric_acceptor_stream_capacity{instance="c"}', values: 900x80}
      - {series: 'fabric_reconciler_switches', values: 201x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="FabricSwitchesRefused"}', value: 1}
          - {labels: '{alertname="FabricSwitchCapacityAtRisk"}', value: 1}
  - name: a relay is lost, and the voters take its switches
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum{instance="voter"}', values: 1x160}
      - {series: 'fabric_consensus_relays{instance="voter"}', values: 2x160}
      - {series: 'fabric_consensus_is_relay{instance="voter"}', values: 0x160}
      - {series: 'fabric_consensus_unreachable_relays{instance="voter"}', values: 0x80 1x80}
      - {series: 'fabric_reconciler_switches{instance="voter"}', values: 5x80 50x80}
      - {series: 'fabric_consensus_relays{instance="relay"}', values: 2x160}
      - {series: 'fabric_consensus_is_relay{instance="relay"}', values: 1x160}
      - {series: 'fabric_reconciler_switches{instance="relay"}', values: 100x160}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="FabricRelayUnreachable"}', value: 1}
          - {labels: '{alertname="FabricVotersServeSwitches"}', value: 1}
  - name: a gateway is lost after a restore, and a pool fills with quarantined addresses
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum{instance="a"}', values: 1x20}
      - {series: 'fabric_gateways{instance="a", state="disconnected"}', values: 1x20}
      - {series: 'fabric_disabled_public_ips{instance="a"}', values: 2x20}
      - {series: 'fabric_pool_addresses{instance="a", pool="full", state="free"}', values: 4x20}
      - {series: 'fabric_pool_addresses{instance="a", pool="full", state="quarantined"}', values: 96x20}
      - {series: 'fabric_pool_addresses{instance="a", pool="spare", state="free"}', values: 6x20}
      - {series: 'fabric_pool_addresses{instance="a", pool="spare", state="allocated"}', values: 94x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples:
          - {labels: '{alertname="FabricGatewayDisconnected"}', value: 1}
          - {labels: '{alertname="FabricAddressPoolLow"}', value: 1}
          - {labels: '{alertname="FabricPublicIPsDisabled"}', value: 1}
  - name: gateways fail
    interval: 5s
    input_series:
      - {series: 'fabric_consensus_has_quorum', values: 1x40}
      - {series: 'fabric_switch_gateway_forwarding{instance="a"}', values: 0x40}
      - {series: 'fabric_switch_gateway_forwarding{instance="b"}', values: 1x40}
      - {series: 'fabric_switch_services_available{instance="a"}', values: 1x40}
      - {series: 'fabric_switch_services_available{instance="b"}', values: 0x40}
      - {series: 'fabric_switch_dropped_packets_total{instance="b", reason="gateway_queue"}', values: 0+1000x40}
      - {series: 'fabric_switch_dropped_packets_total{instance="c", reason="uplink_full"}', values: 0+1000x40}
      - {series: 'fabric_switch_gateways{instance="c"}', values: 2x40}
      - {series: 'fabric_switch_failed_gateways{instance="c"}', values: 1x40}
      - {series: 'fabric_switch_gateways{instance="d"}', values: 2x40}
      - {series: 'fabric_switch_failed_gateways{instance="d"}', values: 2x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="FabricGatewayNotForwarding", instance="a"}', value: 1}
          - {labels: '{alertname="FabricGatewayOverloaded", instance="b"}', value: 1}
          - {labels: '{alertname="FabricGuestServicesUnavailable", instance="b"}', value: 1}
          - {labels: '{alertname="FabricNoGatewayReachable", instance="d"}', value: 1}
