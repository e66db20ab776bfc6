# Each alert's description says what to do. Wake somebody for severity "page".
groups:
  - name: tidewater
    rules:
      - alert: TidewaterDown
        expr: up{job="tidewater"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The validator does not answer."
          description: >-
            Read the last line of `journalctl -u tidewater`. After a failed write or sync the validator stops
            on purpose: check or replace the disk, then start it.

      - alert: TidewaterNotReady
        expr: tidewater_ready == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The validator refuses transfers."
          description: >-
            Ask `/ready` why. For `forgot`, see the mark (docs/recovery.md). `starting` or `behind` with a
            falling `tidewater_execution_age_seconds` is catching up: wait. If the age rises, see whether
            peers are up, and whether CPU, disk or network is at its limit.

      - alert: TidewaterSignerAway
        expr: tidewater_signer_up == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The signer does not sign, so the validator does not vote."
          description: >-
            `/ready` gives the reason. Check the signer's process, its disk, and the path to it. The validator
            needs no restart.

      - alert: TidewaterNoCommits
        expr: tidewater_commit_age_seconds > 15
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No block has become final here for over 15 seconds."
          description: >-
            `tidewater status` shows whether the others commit. If they do, the fault is in your network or
            your clock. If not, more than f are down: call them. Do not wipe or restore anything.

      - alert: TidewaterQuorumAtRisk
        expr: |
          sum without (peer) (tidewater_peer_up) + 1 <= tidewater_quorum_size
          and count without (peer) (tidewater_peer_up == 0) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "One more lost peer would leave this validator without a quorum, or it has none."
          description: >-
            If all peers are gone, check your own link and firewall. Otherwise call the missing members, and
            put off your own maintenance.

      - alert: TidewaterHistoryAtRisk
        # Data can be lost once only f members are whole. This fires at 2f.
        expr: tidewater_whole_members < tidewater_quorum_size
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Fewer than a quorum of members hold the whole history. Stop all maintenance."
          description: >-
            Tell all members to wipe and restore nothing until it clears. `tidewater status` shows who is down
            or still refilling. If your own validator is cut off, repair that first: it counts only the
            members that it can reach.

      - alert: TidewaterHistoryLost
        expr: tidewater_lost_cuts > 0
        labels: { severity: page }
        annotations:
          summary: "All members are connected, and none supplies a part of history. `/whole` names its cuts."
          description: >-
            Tell all members to wipe and delete nothing, and to check that their archives are mounted. Then look
            for those chunks or their pieces in backups, and copy them into an archive. Repair goes on seeking them.

      - alert: TidewaterEvidence
        expr: tidewater_evidence_total > 0
        labels: { severity: page }
        annotations:
          summary: "Validator {{ $labels.peer }} has provably lied."
          description: >-
            Verify the proof, and send it to all members, who can remove the culprit (docs/governance.md). The
            culprit's key is stolen, runs twice, or runs altered code; it uses up one of the f until that
            ends. Silence the alert for that peer afterwards.

      - alert: TidewaterDuplicateKey
        expr: increase(tidewater_peer_duplicate_connections_total[5m]) > 0
        labels: { severity: page }
        annotations:
          summary: "Two processes are using the key of validator {{ $labels.peer }}."
          description: >-
            Call that member: a standby or a restored copy is running, or its key is stolen. It counts as one
            of the f until one process has been stopped.

      - alert: TidewaterDiskFull
        expr: tidewater_disk_full == 1
        labels: { severity: page }
        annotations:
          summary: "The disk is full: the validator signs no batches and takes no transfers."
          description: >-
            Grow the volume, or repair the archive; the validator resumes by itself. Never delete files from
            the data folder.

      - alert: TidewaterDiskFilling
        expr: predict_linear(tidewater_disk_available_bytes[30m], 2 * 3600) < 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The disk will be full within two hours."
          description: >-
            Move the archive to another disk, lower `archive.local_segments`, or grow the volume.

      - alert: TidewaterDiskSlow
        expr: histogram_quantile(0.9, rate(tidewater_work_seconds_bucket{kind=~"sync-log|sync-votes"}[2m])) > 0.1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Syncing to the disk often takes over 100 ms."
          description: >-
            Look for a throttled volume, a neighbour that writes, or a failing device.

      - alert: TidewaterDiskDamage
        expr: increase(tidewater_repairs_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Data on the disk was damaged or missing, and is being fetched from peers."
          description: >-
            Expected while a new or wiped validator refills its history, or old history is read while the
            archive is out of reach. Otherwise a checksum failed: peers repair the data, but check the disk.

      - alert: TidewaterHistoryIncomplete
        expr: tidewater_history_whole == 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "This validator does not hold the whole history."
          description: >-
            Expected after a wipe, while `tidewater_refill_blocks` falls. If it does not fall, check the disk,
            the archive and the links to peers. If `/whole` says `unread`, the scrub is late: raise `scrub.readers`.

      - alert: TidewaterArchiveFailing
        expr: increase(tidewater_archive_failures_total[10m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "History cannot be copied to the archive, or read back from it."
          description: >-
            The log has the store's own error. Check its mount and marker (docs/archive.md) or its address,
            its credentials and its quota. Chunks wait in the data folder meanwhile.

      - alert: TidewaterCodingFailing
        expr: increase(tidewater_coding_failures_total[10m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The archive does not take pieces of old history, or does not let copies be deleted."
          description: >-
            The log has the store's own error. Check the marker, and that a bucket allows DeleteObject
            (docs/archive.md). The copies stay meanwhile.

      - alert: TidewaterSlowReceipts
        expr: |
          sum without (stage) (
            rate(tidewater_stage_seconds_sum[2m]) / (rate(tidewater_stage_seconds_count[2m]) > 0)
          ) > 2
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A receipt takes over two seconds on average."
          description: >-
            Find the long stage in `tidewater_stage_seconds` (docs/spec/admin-port.md).

      - alert: TidewaterSlowLeader
        expr: |
          rate(tidewater_stage_seconds_sum{stage="order"}[2m])
          / (rate(tidewater_stage_seconds_count{stage="order"}[2m]) > 0) > 0.6
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A batch takes over 600 ms on average to get into a block."
          description: >-
            `tidewater_leader` says who leads. If the other members have this alert too, and it begins and ends
            with that leader, call its operator. If it goes on, remove the member (docs/monitoring.md).

      - alert: TidewaterRefusing
        expr: |
          sum without (reason) (rate(tidewater_transfers_refused_total{reason="busy"}[2m]))
          / rate(tidewater_transfers_submitted_total[2m]) > 0.05
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Over 5% of submitted transfers are refused as busy."
          description: >-
            Clients offer more than the network carries, or than one validator may pass on. Spread them over
            more validators, and have them honour `retry_after`.

      - alert: TidewaterShortOfCpu
        expr: rate(tidewater_thread_starved_seconds_total{thread="core"}[2m]) > 0.2
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The core thread spends a fifth of its time waiting for a CPU."
          description: >-
            Give it more cores, or move what shares them.

      - alert: TidewaterMemoryHigh
        expr: tidewater_resident_memory_bytes > 0.9 * tidewater_memory_bound_bytes
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Memory is within a tenth of its bound."
          description: >-
            See what the bound leaves out (docs/spec/memory.md). Raise `resources.memory_mib`.

      - alert: TidewaterMemoryTooLow
        expr: sum without (part) (tidewater_memory_plan_bytes) > tidewater_memory_bound_bytes
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Since an amendment, the worst case needs more memory than the setting allows."
          description: >-
            An amendment needs more memory (docs/sizing.md). Raise `resources.memory_mib` to what the log
            says, and restart the validator.

      - alert: TidewaterRoomLow
        expr: >
          tidewater_room_used > 0.8 * tidewater_room_limit
          or predict_linear(tidewater_room_used[1d], 14 * 86400) > tidewater_room_limit
          and tidewater_room_used > 0.25 * tidewater_room_limit
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The room for {{ $labels.kind }} in {{ $labels.currency }} is four fifths full, or will be full in two weeks."
          description: >-
            Pass an amendment that raises `max_new_accounts`, `max_settings` or `max_holds`, before newcomers,
            policies or holds are rejected. Check the memory (docs/sizing.md) first.

      - alert: TidewaterRoundsFailing
        expr: increase(tidewater_failed_rounds_total[5m]) > 10
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Leaders keep failing."
          description: >-
            Leaders crash, are slow or are cut off. `tidewater_leader` just before each failure names them.

      - alert: TidewaterCertificateExpiring
        expr: tidewater_api_certificate_life_seconds < 7 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The client API's certificate expires within a week."
          description: >-
            Replace the two files of `api.tls`. The validator reads them within 10 s.

      - alert: TidewaterPeerDown
        expr: tidewater_peer_up == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Validator {{ $labels.peer }} is out of reach."
          description: >-
            Tell that member. If only you miss it, check firewalls both ways, and its address.

      - alert: TidewaterMemberVotesLate
        expr: tidewater_peer_votes_in_time_ratio < 0.5 unless tidewater_peer_up == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Validator {{ $labels.peer }} votes late, or not at all, for most blocks."
          description: >-
            Tell that member to check its signer, its disk and its CPU. Once a third are down, every payment
            waits for it. If the alert names most members, check your own link.

      - alert: TidewaterMemberSteppedBack
        expr: avg_over_time(tidewater_peer_stepped_back[5m]) > 0.5
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Validator {{ $labels.peer }} stores batches far more slowly than most, and turns clients away."
          description: >-
            Tell that member to check its CPU, its disk and its link. Its clients pay through other validators
            meanwhile, if they can reach them.

      - alert: TidewaterSignerSlow
        expr: |
          rate(tidewater_work_seconds_sum{kind="sign-vote"}[2m])
          / rate(tidewater_work_seconds_count{kind="sign-vote"}[2m]) > 0.1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The signer takes over 100 ms for a vote, on average."
          description: >-
            Check the signer's machine, its disk and the path to it. A quorum that needs this validator
            waits that long twice for each block.

      - alert: TidewaterPeerSlow
        expr: min_over_time(tidewater_peer_outbox_bytes{lane="batches"}[2m]) > 1e6
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Batches for validator {{ $labels.peer }} keep waiting to be sent."
          description: >-
            For one peer, tell that member. For many, your own uplink is too small or lacks BBR.

      - alert: TidewaterPeerMisbehaving
        # The series begins with the first such message, which `increase` does not see.
        expr: |
          increase(tidewater_peer_malformed_messages_total[10m]) > 0
          or (tidewater_peer_malformed_messages_total unless tidewater_peer_malformed_messages_total offset 10m)
        labels: { severity: ticket }
        annotations:
          summary: "Validator {{ $labels.peer }} sends messages that cannot be decoded."
          description: >-
            That member runs an incompatible version, or is compromised. Its messages are ignored.
