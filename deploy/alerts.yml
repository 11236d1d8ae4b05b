# Example rules for Prometheus. They expect the nodes to be scraped by a job whose name begins with `quillmark`.
groups:
  - name: quillmark
    rules:
      # One Prometheus may watch several clusters, even in one job. So the figures for a whole
      # cluster get its id, and are never compared with another's.
      - record: node:quillmark_groups_unavailable:with_cluster_id
        expr: |
          quillmark_groups_unavailable * ignoring (cluster_id) group_left (cluster_id) quillmark_cluster_info
            or ignoring (cluster_id) quillmark_groups_unavailable
      - record: node:quillmark_groups_under_replicated:with_cluster_id
        expr: |
          quillmark_groups_under_replicated * ignoring (cluster_id) group_left (cluster_id) quillmark_cluster_info
            or ignoring (cluster_id) quillmark_groups_under_replicated
      - record: node:quillmark_groups_exposed:with_cluster_id
        expr: |
          quillmark_groups_exposed * ignoring (cluster_id) group_left (cluster_id) quillmark_cluster_info
            or ignoring (cluster_id) quillmark_groups_exposed
      - record: node:quillmark_last_backup_age_seconds:with_cluster_id
        expr: |
          quillmark_last_backup_age_seconds * ignoring (cluster_id) group_left (cluster_id) quillmark_cluster_info
            or ignoring (cluster_id) quillmark_last_backup_age_seconds

      # Every node reports these two for the whole cluster, but one that is cut off
      # counts what it cannot see as lost. So the node with the best news is right.
      - alert: QuillmarkGroupsUnavailable
        expr: min by (job, namespace, cluster, cluster_id) (node:quillmark_groups_unavailable:with_cluster_id) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Some groups cannot serve, and `quillmark status` says why.
          runbook: docs/operating/monitor.md#is-the-cluster-well

      - alert: QuillmarkGroupsUnderReplicated
        expr: |
          max by (job, namespace, cluster, cluster_id) (node:quillmark_groups_under_replicated:with_cluster_id) > 0
            and min by (job, namespace, cluster, cluster_id) (
              node:quillmark_groups_under_replicated:with_cluster_id + node:quillmark_groups_unavailable:with_cluster_id
            ) > 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: Some groups are short of a copy, so one more failure may stop them.
          runbook: docs/operating/monitor.md#is-the-cluster-well

      - alert: QuillmarkGroupsExposed
        expr: max by (job, namespace, cluster, cluster_id) (node:quillmark_groups_exposed:with_cluster_id) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: Some groups would not survive the loss of a zone, and `quillmark status` names it.
          runbook: docs/operating/troubleshoot.md#groups-depend-on-one-zone

      # Only some nodes are told of each backup. This limit suits one backup a day.
      - alert: QuillmarkBackupOld
        expr: min by (job, namespace, cluster, cluster_id) (node:quillmark_last_backup_age_seconds:with_cluster_id) > 26 * 3600
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: No node knows of a backup from the last 26 hours.
          runbook: docs/operating/backup.md#backing-up

      - alert: QuillmarkNodeDown
        expr: up{job=~"quillmark.*"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The node does not answer.
          runbook: docs/operating/troubleshoot.md#a-node-is-down

      - alert: QuillmarkPeerUnheard
        expr: quillmark_peers_down > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The node does not hear some of its peers.
          runbook: docs/operating/troubleshoot.md#a-node-is-down

      - alert: QuillmarkGroupsWaiting
        expr: quillmark_waiting > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Some groups cannot serve here, and `quillmark status` says why.
          runbook: docs/operating/troubleshoot.md#a-group-waits-for-a-disk

      - alert: QuillmarkQuietRequestsSlow
        expr: |
          rate(quillmark_stage_wait_seconds_bucket{stage="total",class="quiet",le="0.01"}[2m])
            / ignoring (le) rate(quillmark_stage_wait_seconds_count{stage="total",class="quiet"}[2m])
            < 0.99
          or
          rate(quillmark_stage_wait_seconds_bucket{stage="payment",class="quiet",le="0.01"}[2m])
            / ignoring (le) rate(quillmark_stage_wait_seconds_count{stage="payment",class="quiet"}[2m])
            < 0.99
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Quiet requests take over 10 ms at p99.
          runbook: docs/operating/troubleshoot.md#quiet-requests-are-slow

      - alert: QuillmarkCpuThrottled
        expr: rate(quillmark_cpu_throttled_periods_total[2m]) > 0.1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The node keeps reaching its CPU limit, which stops quiet requests too.
          runbook: docs/operating/troubleshoot.md#a-cpu-limit-throttles-a-node

      - alert: QuillmarkDiskSlow
        expr: |
          rate(quillmark_stage_wait_seconds_bucket{stage="sync",class="quiet",le="0.01"}[2m])
            / ignoring (le) rate(quillmark_stage_wait_seconds_count{stage="sync",class="quiet"}[2m])
            < 0.9
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Over a tenth of the syncs take more than 10 ms.
          runbook: docs/operating/troubleshoot.md#a-disk-is-slow

      - alert: QuillmarkDiskFilling
        expr: |
          quillmark_disk_spare_bytes / quillmark_disk_bytes < 0.2
            or predict_linear(quillmark_disk_spare_bytes[1h], 12 * 3600) < 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: The disk has under a fifth to spare, or will be full within 12 hours.
          runbook: docs/operating/troubleshoot.md#a-disk-is-full

      - alert: QuillmarkDiskFull
        expr: quillmark_disk_full > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The disk is full, so this node's groups refuse writes that add data.
          runbook: docs/operating/troubleshoot.md#a-disk-is-full

      - alert: QuillmarkTransactionStuck
        expr: quillmark_stuck_groups > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: A transaction stays undecided, so reads of its keys and its groups' statements wait.
          runbook: docs/operating/troubleshoot.md#a-transaction-stays-undecided

      - alert: QuillmarkAccountRefused
        expr: quillmark_accounts_refused > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The disk is nearly full, so its largest accounts may add no data. `quillmark status` names them.
          runbook: docs/operating/troubleshoot.md#a-disk-is-filling

      - alert: QuillmarkClockWrong
        expr: quillmark_clock_wrong > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The node's clock disagrees with most others.
          runbook: docs/operating/troubleshoot.md#a-clock-is-wrong

      - alert: QuillmarkNodeLimping
        expr: avg_over_time(quillmark_limping[10m]) > 0.25
        for: 3m
        labels: { severity: ticket }
        annotations:
          summary: The node is much slower than its peers, or keeps going away, so it leads nothing.
          runbook: docs/operating/troubleshoot.md#a-node-is-limping

      - alert: QuillmarkNodeOverloaded
        expr: |
          rate(quillmark_requests_shed_total{reason="node_full"}[2m])
            + ignoring (reason) rate(quillmark_requests_shed_total{reason="heavy_connection"}[2m])
            > 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The node is full, and refuses requests to groups that are not hot.
          runbook: docs/operating/change.md#adding-a-node

      - alert: QuillmarkHotGroup
        expr: sum without (reason) (rate(quillmark_requests_shed_total{reason="group_full"}[2m])) > 100
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: A group is offered more than it may take.
          runbook: docs/operating/troubleshoot.md#an-account-is-hot

      - alert: QuillmarkElections
        expr: |
          rate(quillmark_elections_total[2m])
            - rate(quillmark_handovers_total[2m])
            > 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Groups keep electing leaders that no leader asked for.
          runbook: docs/operating/troubleshoot.md#a-node-is-down

      - alert: QuillmarkCleanupStuck
        expr: |
          min_over_time(quillmark_cleanups_pending[5m]) > 0
            and changes(quillmark_cleanups_pending[5m]) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Removed replicas are not being deleted.
          runbook: docs/operating/troubleshoot.md#a-copy-is-damaged

      - alert: QuillmarkCompactionBehind
        expr: quillmark_state_compaction_debt >= 10
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Compaction is behind, so hot groups and moves are slowed.
          runbook: docs/operating/troubleshoot.md#quiet-requests-are-slow

      - alert: QuillmarkMovesStuck
        expr: |
          min_over_time(quillmark_groups_moving[10m]) > 0
            and changes(quillmark_groups_moving[10m]) == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Moves or rebuilds make no progress, so their groups may lack a copy or a majority.
          runbook: docs/operating/troubleshoot.md#a-move-does-not-end

      - alert: QuillmarkDamagedCopy
        expr: increase(quillmark_scrub_damaged_total[1d]) > 0
        labels: { severity: page }
        annotations:
          summary: A copy was found to be unreadable, or not to add up to its sums.
          runbook: docs/operating/troubleshoot.md#a-copy-is-damaged

      - alert: QuillmarkNoSoundCopy
        expr: quillmark_damaged_copies > 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: A damaged copy still serves, since nothing has replaced or mended it.
          runbook: docs/operating/recover.md#no-sound-copy

      - alert: QuillmarkNotAdopted
        expr: quillmark_unadopted_copies > 0
        for: 12h
        labels: { severity: ticket }
        annotations:
          summary: Some groups from version 0.2 have no sums yet, and move only for repair.
          runbook: docs/operating/upgrade.md#data-from-version-02

      - alert: QuillmarkBadBlock
        expr: quillmark_state_damaged_files > 0 or increase(quillmark_state_read_errors_total[1d]) > 0
        labels: { severity: ticket }
        annotations:
          summary: The state store has a bad block. The node still serves, but its disk should be replaced.
          runbook: docs/operating/troubleshoot.md#a-copy-is-damaged
      - alert: QuillmarkCertificateExpiring
        expr: quillmark_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: ticket }
        annotations:
          summary: A certificate runs out within 30 days.
          runbook: docs/operating/secure.md#renewing
