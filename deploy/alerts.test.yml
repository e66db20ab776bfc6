# For `promtool test rules`: twenty healthy minutes raise no alert, and twenty bad ones raise all.
rule_files:
  - alerts.yml
evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - series: up{job="tidewater"}
        values: 1x20 0x20
      - series: tidewater_ready
        values: 1x20 0x20
      - series: tidewater_signer_up
        values: 1x20 0x20
      - series: tidewater_commit_age_seconds
        values: 1x20 60+60x20
      - series: tidewater_quorum_size
        values: 3x41
      - series: tidewater_whole_members
        values: 4x10 3x9 2x20
      - series: tidewater_lost_cuts
        values: 0x20 2x20
      - series: tidewater_history_whole
        values: 1x20 0x20
      - series: tidewater_peer_up{peer="1"}
        values: 1x41
      - series: tidewater_peer_up{peer="2"}
        values: 1x41
      - series: tidewater_peer_up{peer="3"}
        values: 1x20 0x20
      - series: tidewater_evidence_total{peer="3"}
        values: _x21 1x20
      - series: tidewater_peer_duplicate_connections_total{peer="1"}
        values: 0x20 180+180x20
      - series: tidewater_disk_full
        values: 0x20 1x20
      - series: tidewater_disk_available_bytes
        values: 2100x20 2000-100x20
      - series: tidewater_work_seconds_bucket{kind="sync-log",le="0.1024"}
        values: 0+60x20 1200x20
      - series: tidewater_work_seconds_bucket{kind="sync-log",le="0.0256"}
        values: 0+60x20 1200x20
      - series: tidewater_work_seconds_bucket{kind="sync-log",le="+Inf"}
        values: 0+60x41
      - series: tidewater_repairs_total
        values: 0x20 1+1x20
      - series: tidewater_coding_failures_total
        values: 0x20 30+30x20
      - series: tidewater_archive_failures_total
        values: 0x20 30+30x20
      - series: tidewater_stage_seconds_count{stage="fetch"}
        values: 0+60x41
      - series: tidewater_stage_seconds_sum{stage="fetch"}
        values: 0+6x20 300+180x20
      # 250 ms across continents, and then a leader drags by 400 ms.
      - series: tidewater_stage_seconds_count{stage="order"}
        values: 0+60x41
      - series: tidewater_stage_seconds_sum{stage="order"}
        values: 0+15x20 339+39x20
      - series: tidewater_transfers_submitted_total
        values: 0+100x41
      - series: tidewater_transfers_refused_total{reason="busy"}
        values: 0+1x20 30+10x20
      - series: tidewater_thread_starved_seconds_total{thread="core"}
        values: 0+1x20 50+30x20
      - series: tidewater_api_certificate_life_seconds
        values: 700000x20 600000x40
      - series: tidewater_memory_bound_bytes
        values: 1000x41
      - series: tidewater_resident_memory_bytes
        values: 850x20 950x20
      - series: tidewater_memory_plan_bytes{part="peers"}
        values: 1000x20 1100x20
      - series: tidewater_room_limit{currency="USD",kind="accounts"}
        values: 1000x41
      - series: tidewater_room_used{currency="USD",kind="accounts"}
        values: 790x20 810x20
      - series: tidewater_failed_rounds_total
        values: 0+1x20 25+5x20
      - series: tidewater_peer_outbox_bytes{peer="2",lane="batches"}
        values: 1000x20 4000000x20
      - series: tidewater_peer_malformed_messages_total{peer="3"}
        values: _x21 1+1x20
      - series: tidewater_peer_malformed_messages_total{peer="2"}
        values: _x35 1x6
      - series: tidewater_peer_votes_in_time_ratio{peer="1"}
        values: 0.9x20 0.3x20
      - series: tidewater_peer_votes_in_time_ratio{peer="3"}
        values: 1x20 0x20
      - series: tidewater_work_seconds_count{kind="sign-vote"}
        values: 0+60x41
      - series: tidewater_work_seconds_sum{kind="sign-vote"}
        values: 0+1x20 40+20x20
      - series: tidewater_peer_stepped_back{peer="1"}
        values: 0x20 1x20
    promql_expr_test:
      - eval_time: 20m
        expr: ALERTS
        exp_samples: []
      - eval_time: 41m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="TidewaterDown"}', value: 1 }
          - { labels: '{alertname="TidewaterNotReady"}', value: 1 }
          - { labels: '{alertname="TidewaterSignerAway"}', value: 1 }
          - { labels: '{alertname="TidewaterNoCommits"}', value: 1 }
          - { labels: '{alertname="TidewaterQuorumAtRisk"}', value: 1 }
          - { labels: '{alertname="TidewaterHistoryAtRisk"}', value: 1 }
          - { labels: '{alertname="TidewaterHistoryIncomplete"}', value: 1 }
          - { labels: '{alertname="TidewaterHistoryLost"}', value: 1 }
          - { labels: '{alertname="TidewaterEvidence"}', value: 1 }
          - { labels: '{alertname="TidewaterDuplicateKey"}', value: 1 }
          - { labels: '{alertname="TidewaterDiskFull"}', value: 1 }
          - { labels: '{alertname="TidewaterDiskFilling"}', value: 1 }
          - { labels: '{alertname="TidewaterDiskSlow"}', value: 1 }
          - { labels: '{alertname="TidewaterDiskDamage"}', value: 1 }
          - { labels: '{alertname="TidewaterArchiveFailing"}', value: 1 }
          - { labels: '{alertname="TidewaterCodingFailing"}', value: 1 }
          - { labels: '{alertname="TidewaterSlowReceipts"}', value: 1 }
          - { labels: '{alertname="TidewaterSlowLeader"}', value: 1 }
          - { labels: '{alertname="TidewaterRefusing"}', value: 1 }
          - { labels: '{alertname="TidewaterShortOfCpu"}', value: 1 }
          - { labels: '{alertname="TidewaterMemoryHigh"}', value: 1 }
          - { labels: '{alertname="TidewaterMemoryTooLow"}', value: 1 }
          - { labels: '{alertname="TidewaterRoomLow"}', value: 1 }
          - { labels: '{alertname="TidewaterRoundsFailing"}', value: 1 }
          - { labels: '{alertname="TidewaterCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="TidewaterPeerDown"}', value: 1 }
          - { labels: '{alertname="TidewaterMemberVotesLate"}', value: 1 }
          - { labels: '{alertname="TidewaterMemberSteppedBack"}', value: 1 }
          - { labels: '{alertname="TidewaterSignerSlow"}', value: 1 }
          - { labels: '{alertname="TidewaterPeerSlow"}', value: 1 }
          - { labels: '{alertname="TidewaterPeerMisbehaving"}', value: 2 }
