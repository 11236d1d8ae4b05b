# Each alert must fire for the node called `ill`, and stay silent for the one called `well`.
rule_files: [alerts.yml]
tests:
  # One node cannot ask some of the others.
  - interval: 1m
    input_series:
      - series: quillmark_groups_unavailable{job="quillmark",instance="cut-off"}
        values: 4x30
      - series: quillmark_groups_under_replicated{job="quillmark",instance="cut-off"}
        values: 7x30
      - series: quillmark_groups_unavailable{job="quillmark",instance="well"}
        values: 0x30
      - series: quillmark_groups_under_replicated{job="quillmark",instance="well"}
        values: 0x30
    alert_rule_test:
      - alertname: QuillmarkGroupsUnavailable
        eval_time: 25m
      - alertname: QuillmarkGroupsUnderReplicated
        eval_time: 25m

  - interval: 1m
    input_series:
      - series: quillmark_groups_unavailable{job="quillmark",instance="ill"}
        values: 0x4 7x25
      - series: quillmark_groups_unavailable{job="quillmark",instance="cut-off"}
        values: 11x30
    alert_rule_test:
      - alertname: QuillmarkGroupsUnavailable
        eval_time: 5m
      - alertname: QuillmarkGroupsUnavailable
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: page, job: quillmark }
            exp_annotations:
              summary: Some groups cannot serve, and `quillmark status` says why.
              runbook: docs/operating/monitor.md#is-the-cluster-well

  - interval: 1m
    input_series:
      - series: quillmark_groups_under_replicated{job="quillmark",instance="ill"}
        values: 0x4 7x25
      - series: quillmark_groups_under_replicated{job="quillmark",instance="cut-off"}
        values: 0x30
      - series: quillmark_groups_unavailable{job="quillmark",instance="ill"}
        values: 0x30
      - series: quillmark_groups_unavailable{job="quillmark",instance="cut-off"}
        values: 11x30
    alert_rule_test:
      - alertname: QuillmarkGroupsUnderReplicated
        eval_time: 5m
      - alertname: QuillmarkGroupsUnderReplicated
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: page, job: quillmark }
            exp_annotations:
              summary: Some groups are short of a copy, so one more failure may stop them.
              runbook: docs/operating/monitor.md#is-the-cluster-well

  - interval: 1m
    input_series:
      - series: quillmark_groups_exposed{job="quillmark",instance="ill"}
        values: 0x4 7x25
      - series: quillmark_groups_exposed{job="quillmark",instance="well"}
        values: 0x30
    alert_rule_test:
      - alertname: QuillmarkGroupsExposed
        eval_time: 5m
      - alertname: QuillmarkGroupsExposed
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: ticket, job: quillmark }
            exp_annotations:
              summary: Some groups would not survive the loss of a zone, and `quillmark status` names it.
              runbook: docs/operating/troubleshoot.md#groups-depend-on-one-zone

  - interval: 1m
    input_series:
      - series: up{job="quillmark",instance="ill"}
        values: 0x20
      - series: up{job="quillmark",instance="well"}
        values: 1x20
    alert_rule_test:
      - alertname: QuillmarkNodeDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: quillmark, instance: ill, severity: page }
            exp_annotations:
              summary: The node does not answer.
              runbook: docs/operating/troubleshoot.md#a-node-is-down

  - interval: 1m
    input_series:
      - series: quillmark_peers_down{job="quillmark",instance="ill"}
        values: 1x20
      - series: quillmark_peers_down{job="quillmark",instance="well"}
        values: 0x8 1 1 0x9
    alert_rule_test:
      - alertname: QuillmarkPeerUnheard
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: quillmark, instance: ill, severity: ticket }
            exp_annotations:
              summary: The node does not hear some of its peers.
              runbook: docs/operating/troubleshoot.md#a-node-is-down

  - interval: 1m
    input_series:
      - series: quillmark_waiting{job="quillmark",instance="ill"}
        values: 1x20
      - series: quillmark_waiting{job="quillmark",instance="well"}
        values: 0x9 1 0x9
    alert_rule_test:
      - alertname: QuillmarkGroupsWaiting
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: quillmark, instance: ill, severity: page }
            exp_annotations:
              summary: Some groups cannot serve here, and `quillmark status` says why.
              runbook: docs/operating/troubleshoot.md#a-group-waits-for-a-disk

  - interval: 1m
    input_series:
      - series: quillmark_stage_wait_seconds_bucket{stage="total",class="quiet",le="0.01",job="quillmark",instance="ill"}
        values: 0+980x20
      - series: quillmark_stage_wait_seconds_bucket{stage="total",class="quiet",le="0.01",job="quillmark",instance="well"}
        values: 0+995x20
      - series: quillmark_stage_wait_seconds_count{stage="total",class="quiet",job="quillmark",instance="ill"}
        values: 0+1000x20
      - series: quillmark_stage_wait_seconds_count{stage="total",class="quiet",job="quillmark",instance="well"}
        values: 0+1000x20
    alert_rule_test:
      - alertname: QuillmarkQuietRequestsSlow
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: quillmark, instance: ill, severity: page, stage: total, class: quiet }
            exp_annotations:
              summary: Quiet requests take over 10 ms at p99.
              runbook: docs/operating/troubleshoot.md#quiet-requests-are-slow

  # Only payments are slow.
  - interval: 1m
    input_series:
      - series: quillmark_stage_wait_seconds_bucket{stage="total",class="quiet",le="0.01",job="quillmark",instance="ill"}
        values: 0+1000x20
      - series: quillmark_stage_wait_seconds_count{stage="total",class="quiet",job="quillmark",instance="ill"}
        values: 0+1000x20
      - series: quillmark_stage_wait_seconds_bucket{stage="payment",class="quiet",le="0.01",job="quillmark",instance="ill"}
        values: 0+98x20
      - series: quillmark_stage_wait_seconds_bucket{stage="payment",class="quiet",le="0.01",job="quillmark",instance="well"}
        values: 0+995x20
      - series: quillmark_stage_wait_seconds_count{stage="payment",class="quiet",job="quillmark",instance="ill"}
        values: 0+100x20
      - series: quillmark_stage_wait_seconds_count{stage="payment",class="quiet",job="quillmark",instance="well"}
        values: 0+1000x20
    alert_rule_test:
      - alertname: QuillmarkQuietRequestsSlow
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: quillmark, instance: ill, severity: page, stage: payment, class: quiet }
            exp_annotations:
              summary: Quiet requests take over 10 ms at p99.
              runbook: docs/operating/troubleshoot.md#quiet-requests-are-slow

  # One node of the cluster `well` was told of no backup, and another of a recent one.
  - interval: 1m
    input_series:
      - series: quillmark_last_backup_age_seconds{job="quillmark",cluster="ill",instance="a"}
        values: 100000+60x80
      - series: quillmark_last_backup_age_seconds{job="quillmark",cluster="well",instance="b"}
        values: 1800000000+60x80
      - series: quillmark_last_backup_age_seconds{job="quillmark",cluster="well",instance="c"}
        values: 3600+60x80
    alert_rule_test:
      - alertname: QuillmarkBackupOld
        eval_time: 70m
        exp_alerts:
          - exp_labels: { job: quillmark, cluster: ill, severity: ticket }
            exp_annotations:
              summary: No node knows of a backup from the last 26 hours.
              runbook: docs/operating/backup.md#backing-up

  - interval: 1m
    input_series:
      - series: quillmark_stage_wait_seconds_bucket{stage="sync",class="quiet",le="0.01",job="quillmark",instance="ill"}
        values: 0+800x20
      - series: quillmark_stage_wait_seconds_bucket{stage="sync",class="quiet",le="0.01",job="quillmark",instance="well"}
        values: 0+950x20
      - series: quillmark_stage_wait_seconds_count{stage="sync",class="quiet",job="quillmark",instance="ill"}
        values: 0+1000x20
      - series: quillmark_stage_wait_seconds_count{stage="sync",class="quiet",job="quillmark",instance="well"}
        values: 0+1000x20
    alert_rule_test:
      - alertname: QuillmarkDiskSlow
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: quillmark, instance: ill, severity: ticket, stage: sync, class: quiet }
            exp_annotations:
              summary: Over a tenth of the syncs take more than 10 ms.
              runbook: docs/operating/troubleshoot.md#a-disk-is-slow

  - interval: 1m
    input_series:
      - series: quillmark_requests_shed_total{reason="node_full",job="quillmark",instance="ill"}
        values: 0+60x20
      - series: quillmark_requests_shed_total{reason="node_full",job="quillmark",instance="well"}
        values: 0+0x20
      - series: quillmark_requests_shed_total{reason="heavy_connection",job="quillmark",instance="ill"}
        values: 0+60x20
      - series: quillmark_requests_shed_total{reason="heavy_connection",job="quillmark",instance="well"}
        values: 0+6x20
    alert_rule_test:
      - alertname: QuillmarkNodeOverloaded
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: quillmark, instance: ill, severity: page }
            exp_annotations:
              summary: The node is full, and refuses requests to groups that are not hot.
              runbook: docs/operating/change.md#adding-a-node

  - interval: 1m
    input_series:
      - series: quillmark_requests_shed_total{reason="group_full",job="quillmark",instance="ill"}
        values: 0+60000x20
      - series: quillmark_requests_shed_total{reason="group_full",job="quillmark",instance="well"}
        values: 0+60x20
    alert_rule_test:
      - alertname: QuillmarkHotGroup
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: quillmark, instance: ill, severity: ticket }
            exp_annotations:
              summary: A group is offered more than it may take.
              runbook: docs/operating/troubleshoot.md#an-account-is-hot

  - interval: 1m
    input_series:
      - series: quillmark_elections_total{job="quillmark",instance="ill"}
        values: 0+600x20
      - series: quillmark_elections_total{job="quillmark",instance="well"}
        values: 0+600x20
      - series: quillmark_handovers_total{job="quillmark",instance="ill"}
        values: 0+0x20
      - series: quillmark_handovers_total{job="quillmark",instance="well"}
        values: 0+600x20
    alert_rule_test:
      - alertname: QuillmarkElections
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: quillmark, instance: ill, severity: ticket }
            exp_annotations:
              summary: Groups keep electing leaders that no leader asked for.
              runbook: docs/operating/troubleshoot.md#a-node-is-down

  - interval: 1m
    input_series:
      - series: quillmark_cleanups_pending{job="quillmark",instance="ill"}
        values: 50x20
      - series: quillmark_cleanups_pending{job="quillmark",instance="well"}
        values: 2000-50x20
    alert_rule_test:
      - alertname: QuillmarkCleanupStuck
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: quillmark, instance: ill, severity: ticket }
            exp_annotations:
              summary: Removed replicas are not being deleted.
              runbook: docs/operating/troubleshoot.md#a-copy-is-damaged

  - interval: 1m
    input_series:
      - series: quillmark_state_compaction_debt{job="quillmark",instance="ill"}
        values: 14x20
      - series: quillmark_state_compaction_debt{job="quillmark",instance="well"}
        values: 2x5 14x3 2x10
    alert_rule_test:
      - alertname: QuillmarkCompactionBehind
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: quillmark, instance: ill, severity: ticket }
            exp_annotations:
              summary: Compaction is behind, so hot groups and moves are slowed.
              runbook: docs/operating/troubleshoot.md#quiet-requests-are-slow

  - interval: 1m
    input_series:
      - series: quillmark_groups_moving{job="quillmark",instance="ill"}
        values: 299x20
      - series: quillmark_groups_moving{job="quillmark",instance="well"}
        values: 2000-50x20
    alert_rule_test:
      - alertname: QuillmarkMovesStuck
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: quillmark, instance: ill, severity: page }
            exp_annotations:
              summary: Moves or rebuilds make no progress, so their groups may lack a copy or a majority.
              runbook: docs/operating/troubleshoot.md#a-move-does-not-end

  - interval: 1m
    input_series:
      - series: quillmark_certificate_expiry_timestamp_seconds{job="quillmark",instance="ill"}
        values: 2000000x20
      - series: quillmark_certificate_expiry_timestamp_seconds{job="quillmark",instance="well"}
        values: 3000000x20
    alert_rule_test:
      - alertname: QuillmarkCertificateExpiring
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: quillmark, instance: ill, severity: ticket }
            exp_annotations:
              summary: A certificate runs out within 30 days.
              runbook: docs/operating/secure.md#renewing

  - interval: 1m
    input_series:
      - series: quillmark_disk_bytes{job="quillmark",instance="ill"}
        values: 100x30
      - series: quillmark_disk_spare_bytes{job="quillmark",instance="ill"}
        values: 15x30
      - series: quillmark_disk_bytes{job="quillmark",instance="well"}
        values: 100x30
      - series: quillmark_disk_spare_bytes{job="quillmark",instance="well"}
        values: 50x30
    alert_rule_test:
      - alertname: QuillmarkDiskFilling
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: ticket, job: quillmark, instance: ill }
            exp_annotations:
              summary: The disk has under a fifth to spare, or will be full within 12 hours.
              runbook: docs/operating/troubleshoot.md#a-disk-is-full

  - interval: 1m
    input_series:
      - series: quillmark_accounts_refused{job="quillmark",instance="ill"}
        values: 1x30
      - series: quillmark_accounts_refused{job="quillmark",instance="well"}
        values: 0x30
    alert_rule_test:
      - alertname: QuillmarkAccountRefused
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: page, job: quillmark, instance: ill }
            exp_annotations:
              summary: The disk is nearly full, so its largest accounts may add no data. `quillmark status` names them.
              runbook: docs/operating/troubleshoot.md#a-disk-is-filling

  - interval: 1m
    input_series:
      - series: quillmark_stuck_groups{job="quillmark",instance="ill"}
        values: 1x30
      - series: quillmark_stuck_groups{job="quillmark",instance="well"}
        values: 0x30
    alert_rule_test:
      - alertname: QuillmarkTransactionStuck
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: page, job: quillmark, instance: ill }
            exp_annotations:
              summary: A transaction stays undecided, so reads of its keys and its groups' statements wait.
              runbook: docs/operating/troubleshoot.md#a-transaction-stays-undecided

  - interval: 1m
    input_series:
      - series: quillmark_disk_full{job="quillmark",instance="ill"}
        values: 1x30
      - series: quillmark_disk_full{job="quillmark",instance="well"}
        values: 0x30
    alert_rule_test:
      - alertname: QuillmarkDiskFull
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: page, job: quillmark, instance: ill }
            exp_annotations:
              summary: The disk is full, so this node's groups refuse writes that add data.
              runbook: docs/operating/troubleshoot.md#a-disk-is-full

  - interval: 1m
    input_series:
      - series: quillmark_state_damaged_files{job="quillmark",instance="ill"}
        values: 0 1x10
      - series: quillmark_state_damaged_files{job="quillmark",instance="well"}
        values: 0x11
    alert_rule_test:
      - alertname: QuillmarkBadBlock
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: ticket, job: quillmark, instance: ill }
            exp_annotations:
              summary: The state store has a bad block. The node still serves, but its disk should be replaced.
              runbook: docs/operating/troubleshoot.md#a-copy-is-damaged

  - interval: 1m
    input_series:
      - series: quillmark_clock_wrong{job="quillmark",instance="ill"}
        values: 1x10
      - series: quillmark_clock_wrong{job="quillmark",instance="well"}
        values: 0x10
    alert_rule_test:
      - alertname: QuillmarkClockWrong
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: page, job: quillmark, instance: ill }
            exp_annotations:
              summary: The node's clock disagrees with most others.
              runbook: docs/operating/troubleshoot.md#a-clock-is-wrong

  - interval: 1m
    input_series:
      - series: quillmark_limping{job="quillmark",instance="ill"}
        values: 1 1 0 1 1 1 0 1x10
      - series: quillmark_limping{job="quillmark",instance="well"}
        values: 0x5 1 0x10
    alert_rule_test:
      - alertname: QuillmarkNodeLimping
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: ticket, job: quillmark, instance: ill }
            exp_annotations:
              summary: The node is much slower than its peers, or keeps going away, so it leads nothing.
              runbook: docs/operating/troubleshoot.md#a-node-is-limping

  - interval: 1m
    input_series:
      - series: quillmark_damaged_copies{job="quillmark",instance="ill"}
        values: 1x30
      - series: quillmark_damaged_copies{job="quillmark",instance="well"}
        values: 1x4 0x30
    alert_rule_test:
      - alertname: QuillmarkNoSoundCopy
        eval_time: 10m
      - alertname: QuillmarkNoSoundCopy
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: page, job: quillmark, instance: ill }
            exp_annotations:
              summary: A damaged copy still serves, since nothing has replaced or mended it.
              runbook: docs/operating/recover.md#no-sound-copy

  - interval: 1m
    input_series:
      - series: quillmark_unadopted_copies{job="quillmark",instance="ill"}
        values: 1x800
      - series: quillmark_unadopted_copies{job="quillmark",instance="well"}
        values: 1x4 0x800
    alert_rule_test:
      - alertname: QuillmarkNotAdopted
        eval_time: 11h
      - alertname: QuillmarkNotAdopted
        eval_time: 13h
        exp_alerts:
          - exp_labels: { severity: ticket, job: quillmark, instance: ill }
            exp_annotations:
              summary: Some groups from version 0.2 have no sums yet, and move only for repair.
              runbook: docs/operating/upgrade.md#data-from-version-02

  # A healthy cluster hides no other's trouble, whether it is in another job or in the same.
  - interval: 1m
    input_series:
      - series: quillmark_groups_unavailable{job="quillmark",instance="ill"}
        values: 7x30
      - series: quillmark_groups_under_replicated{job="quillmark",instance="ill"}
        values: 3x30
      - series: quillmark_cluster_info{job="quillmark",instance="ill",cluster_id="a"}
        values: 1x30
      - series: quillmark_groups_unavailable{job="quillmark",instance="well"}
        values: 0x30
      - series: quillmark_groups_under_replicated{job="quillmark",instance="well"}
        values: 0x30
      - series: quillmark_cluster_info{job="quillmark",instance="well",cluster_id="b"}
        values: 1x30
      - series: quillmark_groups_unavailable{job="quillmark-staging",instance="well"}
        values: 0x30
      - series: quillmark_groups_under_replicated{job="quillmark-staging",instance="well"}
        values: 0x30
      - series: quillmark_cluster_info{job="quillmark-staging",instance="well",cluster_id="c"}
        values: 1x30
    alert_rule_test:
      - alertname: QuillmarkGroupsUnavailable
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: page, job: quillmark, cluster_id: a }
            exp_annotations:
              summary: Some groups cannot serve, and `quillmark status` says why.
              runbook: docs/operating/monitor.md#is-the-cluster-well
      - alertname: QuillmarkGroupsUnderReplicated
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: page, job: quillmark, cluster_id: a }
            exp_annotations:
              summary: Some groups are short of a copy, so one more failure may stop them.
              runbook: docs/operating/monitor.md#is-the-cluster-well

  - interval: 1m
    input_series:
      - series: quillmark_cpu_throttled_periods_total{job="quillmark",instance="ill"}
        values: 0+60x30
      - series: quillmark_cpu_throttled_periods_total{job="quillmark",instance="well"}
        values: 0+1x30
    alert_rule_test:
      - alertname: QuillmarkCpuThrottled
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: ticket, job: quillmark, instance: ill }
            exp_annotations:
              summary: The node keeps reaching its CPU limit, which stops quiet requests too.
              runbook: docs/operating/troubleshoot.md#a-cpu-limit-throttles-a-node
