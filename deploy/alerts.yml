# docs/monitoring.md says what to do about each alert. Wake somebody for severity "page".
groups:
  - name: tidewater
    rules:
      - alert: TidewaterDown
        expr: up{job="tidewater"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The validator does not answer."

      - alert: TidewaterNotReady
        expr: tidewater_ready == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The validator refuses transfers."

      - alert: TidewaterSignerAway
        expr: tidewater_signer_up == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The signer does not sign, so the validator does not vote."

      - alert: TidewaterNoCommits
        expr: tidewater_commit_age_seconds > 15
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No block has become final here for over 15 seconds."

      - alert: TidewaterQuorumAtRisk
        expr: |
          sum without (peer) (tidewater_peer_up) + 1 <= tidewater_quorum_size
          and count without (peer) (tidewater_peer_up == 0) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "One more lost peer would leave this validator without a quorum, or it has none."

      - alert: TidewaterHistoryAtRisk
        # Data can be lost once only f members are whole. This fires at 2f.
        expr: tidewater_whole_members < tidewater_quorum_size
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Fewer than a quorum of members hold the whole history. Stop all maintenance."

      - alert: TidewaterEvidence
        expr: tidewater_evidence_total > 0
        labels: { severity: page }
        annotations:
          summary: "Validator {{ $labels.peer }} has provably lied."

      - alert: TidewaterDuplicateKey
        expr: increase(tidewater_peer_duplicate_connections_total[5m]) > 0
        labels: { severity: page }
        annotations:
          summary: "Two processes are using the key of validator {{ $labels.peer }}."

      - alert: TidewaterDiskFull
        expr: tidewater_disk_full == 1
        labels: { severity: page }
        annotations:
          summary: "The disk is full: the validator signs no batches and takes no transfers."

      - alert: TidewaterDiskFilling
        expr: predict_linear(tidewater_disk_available_bytes[30m], 2 * 3600) < 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The disk will be full within two hours."

      - alert: TidewaterDiskSlow
        expr: histogram_quantile(0.9, rate(tidewater_work_seconds_bucket{kind=~"sync-log|sync-votes"}[2m])) > 0.1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Syncing to the disk often takes over 100 ms."

      - alert: TidewaterDiskDamage
        expr: increase(tidewater_repairs_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Data on the disk was damaged or missing, and is being fetched from peers."

      - alert: TidewaterHistoryIncomplete
        expr: tidewater_history_whole == 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "This validator does not hold the whole history."

      - alert: TidewaterArchiveFailing
        expr: increase(tidewater_archive_failures_total[10m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "History cannot be copied to the archive, or read back from it."

      - alert: TidewaterSlowReceipts
        expr: |
          sum without (stage) (
            rate(tidewater_stage_seconds_sum[2m]) / (rate(tidewater_stage_seconds_count[2m]) > 0)
          ) > 2
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A receipt takes over two seconds on average."

      - alert: TidewaterRefusing
        expr: |
          sum without (reason) (rate(tidewater_transfers_refused_total{reason="busy"}[2m]))
          / rate(tidewater_transfers_submitted_total[2m]) > 0.05
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Over 5% of submitted transfers are refused as busy."

      - alert: TidewaterShortOfCpu
        expr: rate(tidewater_thread_starved_seconds_total{thread="core"}[2m]) > 0.2
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The core thread spends a fifth of its time waiting for a CPU."

      - alert: TidewaterMemoryHigh
        expr: tidewater_resident_memory_bytes > 0.9 * tidewater_memory_bound_bytes
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Memory is within a tenth of its bound."

      - alert: TidewaterMemoryTooLow
        expr: sum without (part) (tidewater_memory_plan_bytes) > tidewater_memory_bound_bytes
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Since an amendment, the worst case needs more memory than the setting allows."

      - alert: TidewaterRoomLow
        expr: >
          tidewater_room_used > 0.8 * tidewater_room_limit
          or predict_linear(tidewater_room_used[1d], 14 * 86400) > tidewater_room_limit
          and tidewater_room_used > 0.25 * tidewater_room_limit
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The room for {{ $labels.kind }} in {{ $labels.currency }} is four fifths full, or will be full in two weeks."

      - alert: TidewaterRoundsFailing
        expr: increase(tidewater_failed_rounds_total[5m]) > 10
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Leaders keep failing."

      - alert: TidewaterCertificateExpiring
        expr: tidewater_api_certificate_life_seconds < 7 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The client API's certificate expires within a week."

      - alert: TidewaterPeerDown
        expr: tidewater_peer_up == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Validator {{ $labels.peer }} is out of reach."

      - alert: TidewaterPeerSlow
        expr: min_over_time(tidewater_peer_outbox_bytes{lane="batches"}[2m]) > 1e6
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Batches for validator {{ $labels.peer }} keep waiting to be sent."

      - alert: TidewaterPeerMisbehaving
        # The series begins with the first such message, which `increase` does not see.
        expr: |
          increase(tidewater_peer_malformed_messages_total[10m]) > 0
          or (tidewater_peer_malformed_messages_total unless tidewater_peer_malformed_messages_total offset 10m)
        labels: { severity: ticket }
        annotations:
          summary: "Validator {{ $labels.peer }} sends messages that cannot be decoded."
