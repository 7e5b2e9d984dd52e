# promtool test rules alerts.test.yml
rule_files: [alerts.yml]

tests:
  - name: a failover is not worth waking anybody, and an outage is
    interval: 1m
    input_series:
      - { series: 'gridvault_grid_health{job="g",state="unavailable"}', values: 0 1 0 1x5 }
      - { series: 'gridvault_grid_writable{job="g"}', values: 1 0 1 0x9 }
    alert_rule_test:
      - { eval_time: 1m, alertname: GridvaultDataUnavailable, exp_alerts: [] }
      - eval_time: 4m
        alertname: GridvaultDataUnavailable
        exp_alerts:
          - exp_labels: { job: g, severity: critical }
            exp_annotations:
              summary: Some backups cannot be read. Bring back the nodes that are down.
      - { eval_time: 6m, alertname: GridvaultNotWritable, exp_alerts: [] }
      - eval_time: 8m
        alertname: GridvaultNotWritable
        exp_alerts:
          - exp_labels: { job: g, severity: critical }
            exp_annotations:
              summary: Backups cannot be stored. The grid is full, or too few nodes are up.

  - name: an outage raises its alerts though coordinators keep passing the lease on, and many scrapes find none active
    interval: 1m
    input_series:
      - { series: 'gridvault_grid_health{job="g",state="unavailable"}', values: 1 stale 1 stale _ 1 stale }
      - { series: 'gridvault_grid_writable{job="g"}', values: 0 stale 0 stale _ 0 stale }
      - { series: 'gridvault_grid_margin{job="g",of="nodes"}', values: 0 stale 0 stale _ 0 stale }
      - { series: 'gridvault_grid_node_up{job="g",node="n1"}', values: 0 stale 0 stale _ 0 stale }
      - { series: 'gridvault_grid_node_up{job="g",node="n1",instance="before"}', values: 1 stale }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing",alertname=~".*(DataUnavailable|NotWritable|MarginLow|NodeDown)"})
        eval_time: 7m
        exp_samples: [{ labels: '{}', value: 4 }]

  - name: a coordinator that cannot tell wakes somebody, and does not call data unavailable
    interval: 1m
    input_series:
      - { series: 'gridvault_grid_health{job="g",state="unavailable"}', values: 0 0 stale 0 stale }
      - { series: 'gridvault_grid_cannot_tell{job="g"}', values: 0 1 stale 1 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",alertname=~".*(Unavailable|Unreachable)"})
        eval_time: 4m
        exp_samples: [{ labels: '{alertname="GridvaultMostNodesUnreachable"}', value: 1 }]

  - name: an old loss hides neither a new one, nor an outage, nor a repair that does not end
    interval: 1m
    input_series:
      - { series: 'gridvault_grid_health{job="g",state="unavailable"}', values: 0x60 1x400 }
      - { series: 'gridvault_grid_lost_blocks{job="g"}', values: 0x60 5x99 7x300 }
      - { series: 'gridvault_grid_supernodes{job="g",state="unavailable"}', values: 0x60 1x199 2x200 }
      - { series: 'gridvault_grid_supernodes{job="g",state="degraded"}', values: 0x300 3x160 }
    alert_rule_test:
      - { eval_time: 70m, alertname: GridvaultMoreDataUnavailable, exp_alerts: [] }
      - { eval_time: 150m, alertname: GridvaultMoreDataUnavailable, exp_alerts: [] }
      - eval_time: 165m
        alertname: GridvaultMoreDataUnavailable
        exp_alerts: &more
          - exp_labels: { job: g, severity: critical }
            exp_annotations:
              summary: More data is out of reach than half an hour ago.
      - { eval_time: 250m, alertname: GridvaultMoreDataUnavailable, exp_alerts: [] }
      - { eval_time: 265m, alertname: GridvaultMoreDataUnavailable, exp_alerts: *more }
      - eval_time: 365m
        alertname: GridvaultDegraded
        exp_alerts:
          - exp_labels: { job: g, severity: warning }
            exp_annotations:
              summary: Some blocks have lacked fragments for an hour.

  - name: only the margin in nodes counts, since a grid in one rack never has one in racks
    interval: 1m
    input_series:
      - { series: 'gridvault_grid_margin{job="g",of="nodes"}', values: 2x4 0x5 }
      - { series: 'gridvault_grid_margin{job="g",of="racks"}', values: 0x10 }
    alert_rule_test:
      - { eval_time: 4m, alertname: GridvaultMarginLow, exp_alerts: [] }
      - eval_time: 7m
        alertname: GridvaultMarginLow
        exp_alerts:
          - exp_labels: { job: g, severity: critical }
            exp_annotations:
              summary: The grid can survive the loss of only 0 more nodes.

  - name: an alert outlives the coordinator under which it began
    interval: 1m
    input_series:
      - { series: 'gridvault_grid_health{job="g",instance="c1",state="degraded"}', values: 1x39 stale }
      - { series: 'gridvault_grid_health{job="g",instance="c2",state="degraded"}', values: _x40 1x40 }
    alert_rule_test:
      - { eval_time: 59m, alertname: GridvaultDegraded, exp_alerts: [] }
      - eval_time: 61m
        alertname: GridvaultDegraded
        exp_alerts:
          - exp_labels: { job: g, severity: warning }
            exp_annotations:
              summary: Some blocks have lacked fragments for an hour.

  - name: a long repair is not a stalled one
    interval: 1m
    input_series:
      - { series: 'gridvault_grid_pending_bytes{job="g"}', values: 9000-10x99 8000x99 }
    alert_rule_test:
      - { eval_time: 99m, alertname: GridvaultRepairStalled, exp_alerts: [] }
      - eval_time: 170m
        alertname: GridvaultRepairStalled
        exp_alerts:
          - exp_labels: { job: g, severity: warning }
            exp_annotations:
              summary: There are fragments to rebuild or move, and their amount has not fallen for half an hour.

  - name: a failed audit is told at once
    interval: 1m
    input_series:
      - { series: 'gridvault_grid_audit_failed{job="g"}', values: 0 1 }
    alert_rule_test:
      - { eval_time: 0m, alertname: GridvaultAuditFailed, exp_alerts: [] }
      - eval_time: 1m
        alertname: GridvaultAuditFailed
        exp_alerts:
          - exp_labels: { job: g, severity: critical }
            exp_annotations:
              summary: An audit disagreed with the reference counts, so no block is being deleted.

  - name: a coordinator that stands by is not enough
    interval: 1m
    input_series:
      - { series: 'gridvault_ready{job="g",instance="c2"}', values: 1x10 }
      - { series: 'gridvault_coordinator_active{job="g",instance="c1"}', values: 1x4 stale }
      - { series: 'gridvault_coordinator_active{job="g",instance="c2"}', values: 0x10 }
    alert_rule_test:
      - { eval_time: 4m, alertname: GridvaultNoCoordinator, exp_alerts: [] }
      - { eval_time: 10m, alertname: GridvaultNotScraped, exp_alerts: [] }
      - eval_time: 8m
        alertname: GridvaultNoCoordinator
        exp_alerts:
          - exp_labels: { job: g, severity: critical }
            exp_annotations:
              summary: No coordinator is active, so there is no failover, and other alerts cannot fire.

  - name: a coordinator has lost its registry
    interval: 1m
    input_series:
      - { series: 'gridvault_ready{job="g",instance="c1"}', values: 1 0x9 }
      - { series: 'gridvault_coordinator_needs_rebuild{job="g",instance="c1"}', values: 0 1x9 }
    alert_rule_test:
      - { eval_time: 1m, alertname: GridvaultRegistryNeedsRebuild, exp_alerts: [] }
      - eval_time: 2m
        alertname: GridvaultRegistryNeedsRebuild
        exp_alerts:
          - exp_labels: { job: g, severity: critical, instance: c1 }
            exp_annotations:
              summary: >-
                c1 governs nothing: its registry is empty, old or another grid's.
                Run `gridvault coordinator rebuild`.
      - { eval_time: 5m, alertname: GridvaultNotReady, exp_alerts: [] }
      - eval_time: 6m
        alertname: GridvaultNotReady
        exp_alerts:
          - exp_labels: { job: g, severity: warning, instance: c1 }
            exp_annotations:
              summary: c1 runs, but cannot do its job. Its /readyz says why.

  - name: silence is not health
    interval: 1m
    input_series: []
    alert_rule_test:
      - eval_time: 6m
        alertname: GridvaultNotScraped
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No node or coordinator can be scraped. Is the grid down, or the token revoked?

  - name: a sync needs no coordinator, and does not stand in for a grid
    interval: 1m
    input_series:
      - { series: 'gridvault_ready{job="sync",instance="s"}', values: 1x10 }
    alert_rule_test:
      - { eval_time: 8m, alertname: GridvaultNoCoordinator, exp_alerts: [] }
      - eval_time: 8m
        alertname: GridvaultNotScraped
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No node or coordinator can be scraped. Is the grid down, or the token revoked?

  - name: a restart passes unnoticed, and a dead node or disk is named
    interval: 1m
    input_series:
      - { series: 'gridvault_grid_node_up{job="g",node="n1"}', values: 1 0 0 1x9 }
      - { series: 'gridvault_grid_node_up{job="g",node="n2"}', values: 1 0x9 }
      - { series: 'gridvault_grid_node_failed_disks{job="g",node="n1"}', values: 0x3 1x9 }
      - { series: 'gridvault_grid_node_failed_disks{job="g",node="n3"}', values: 0x3 1x9 }
      - { series: 'gridvault_grid_failed_folder{job="g",node="n3",folder="/srv/disk2"}', values: _x4 1x9 }
    alert_rule_test:
      - { eval_time: 3m, alertname: GridvaultNodeDown, exp_alerts: [] }
      - eval_time: 7m
        alertname: GridvaultNodeDown
        exp_alerts:
          - exp_labels: { job: g, severity: warning, node: n2 }
            exp_annotations:
              summary: n2 is down.
      - eval_time: 7m
        alertname: GridvaultDiskFailed
        exp_alerts:
          - exp_labels: { job: g, severity: warning, node: n1 }
            exp_annotations:
              summary: A disk of n1 has failed or is missing.
          - exp_labels: { job: g, severity: warning, node: n3, folder: /srv/disk2 }
            exp_annotations:
              summary: A disk of n3 has failed or is missing, at /srv/disk2.

  - name: a disk that was not there at the start
    interval: 1m
    input_series:
      - { series: 'gridvault_node_missing_disks{job="g",instance="n1"}', values: 1x20 }
      - { series: 'gridvault_node_failed_folder{job="g",instance="n1",folder="/srv/disk2"}', values: 1x20 }
    alert_rule_test:
      - eval_time: 16m
        alertname: GridvaultDiskMissing
        exp_alerts:
          - exp_labels: { job: g, severity: warning, instance: n1, folder: /srv/disk2 }
            exp_annotations:
              summary: n1 runs without its disk at /srv/disk2.

  - name: a grid fills
    interval: 1m
    input_series:
      - { series: 'gridvault_grid_stored_bytes{job="g"}', values: 79x19 85x20 }
      - { series: 'gridvault_grid_capacity_bytes{job="g"}', values: 100x40 }
    alert_rule_test:
      - { eval_time: 19m, alertname: GridvaultNearlyFull, exp_alerts: [] }
      - eval_time: 31m
        alertname: GridvaultNearlyFull
        exp_alerts:
          - exp_labels: { job: g, severity: warning }
            exp_annotations:
              summary: The grid, or its fullest disk, is 85% full.

  - name: one disk fills before the others
    interval: 1m
    input_series:
      - { series: 'gridvault_grid_stored_bytes{job="g"}', values: 60x40 }
      - { series: 'gridvault_grid_capacity_bytes{job="g"}', values: 100x40 }
      - { series: 'gridvault_disk_used_bytes{job="g",instance="n1",disk="1"}', values: 45x40 }
      - { series: 'gridvault_disk_limit_bytes{job="g",instance="n1",disk="1"}', values: 90x19 50x20 }
    alert_rule_test:
      - { eval_time: 19m, alertname: GridvaultNearlyFull, exp_alerts: [] }
      - eval_time: 31m
        alertname: GridvaultNearlyFull
        exp_alerts:
          - exp_labels: { job: g, severity: warning }
            exp_annotations:
              summary: The grid, or its fullest disk, is 90% full.

  - name: a host has four fragments of some blocks
    interval: 1m
    input_series:
      - { series: 'gridvault_grid_overcrowded_supernodes{job="g",place="host"}', values: 0x9 2x40 }
    alert_rule_test:
      - { eval_time: 35m, alertname: GridvaultOvercrowded, exp_alerts: [] }
      - eval_time: 45m
        alertname: GridvaultOvercrowded
        exp_alerts:
          - exp_labels: { job: g, place: host, severity: warning }
            exp_annotations:
              summary: Some blocks have over three fragments in one host, whose loss would put them out of reach.

  - name: a few failed writes are what retries are for
    interval: 1m
    input_series:
      - { series: 'gridvault_gateway_failed_calls_total{job="g",call="write"}', values: 0+1x19 50+50x20 }
      - { series: 'gridvault_gateway_call_seconds_count{job="g",call="write"}', values: 0+100x40 }
    alert_rule_test:
      - { eval_time: 19m, alertname: GridvaultWritesFailing, exp_alerts: [] }
      - eval_time: 35m
        alertname: GridvaultWritesFailing
        exp_alerts:
          - exp_labels: { job: g, severity: warning }
            exp_annotations:
              summary: More than one write fails for every ten that succeed.

  - name: what should take hours is still so after a day
    interval: 4m
    input_series:
      - { series: 'gridvault_grid_epoch{job="g"}', values: 1+1x9 10x400 }
      - { series: 'gridvault_build_info{job="g",version="1"}', values: 1x400 }
      - { series: 'gridvault_build_info{job="g",version="2"}', values: 1x400 }
    alert_rule_test:
      - { eval_time: 23h, alertname: GridvaultMixedVersions, exp_alerts: [] }
      - eval_time: 25h
        alertname: GridvaultMixedVersions
        exp_alerts:
          - exp_labels: { job: g, severity: warning }
            exp_annotations:
              summary: An upgrade has been left unfinished.
      - { eval_time: 24h, alertname: GridvaultCollectionStalled, exp_alerts: [] }
      - eval_time: 25h
        alertname: GridvaultCollectionStalled
        exp_alerts:
          - exp_labels: { job: g, severity: warning }
            exp_annotations:
              summary: Garbage collection has not advanced for a day, so no space is being freed.

  - name: one grid of three goes dark, and a standby coordinator of another dies
    interval: 1m
    input_series:
      - { series: 'gridvault_ready{job="gridvault-east",instance="c1"}', values: 1x40 }
      - { series: 'up{job="gridvault-east",instance="c1"}', values: 1x40 }
      - { series: 'up{job="gridvault-east",instance="c2"}', values: 1x9 0x30 }
      - { series: 'up{job="gridvault-west",instance="c3"}', values: 1x9 0x30 }
      - { series: 'up{job="gridvault-north",instance="c4"}', values: 1x40 }
      - { series: 'up{job="printers",instance="p"}', values: 0x40 }
    alert_rule_test:
      - eval_time: 30m
        alertname: GridvaultNotScraped
        exp_alerts:
          - exp_labels: { job: gridvault-west, severity: critical }
            exp_annotations:
              summary: No node or coordinator can be scraped. Is the grid down, or the token revoked?
      - eval_time: 30m
        alertname: GridvaultTargetNotScraped
        exp_alerts:
          - exp_labels: { job: gridvault-east, instance: c2, severity: warning }
            exp_annotations:
              summary: c2 cannot be scraped, though the rest of its grid can.

  - name: one sync falls behind, one keeps up, and one has stopped
    interval: 1m
    input_series:
      - { series: 'gridvault_sync_lag_seconds{job="sync",instance="a"}', values: 42000+60x40 }
      - { series: 'gridvault_sync_lag_seconds{job="sync",instance="b"}', values: 20x40 }
      - { series: 'up{job="sync",instance="c"}', values: 1x9 0x30 }
      - { series: 'gridvault_sync_waiting_changes{job="sync",instance="a"}', values: 2x40 }
      - { series: 'gridvault_sync_waiting_changes{job="sync",instance="b"}', values: 0x40 }
    alert_rule_test:
      - eval_time: 30m
        alertname: GridvaultSyncChangesWait
        exp_alerts:
          - exp_labels: { job: sync, instance: a, severity: warning }
            exp_annotations:
              summary: Changes wait for the second grid's administrator. `gridvault sync --settings` lists them.
      - eval_time: 30m
        alertname: GridvaultSyncBehind
        exp_alerts:
          - exp_labels: { job: sync, instance: a, severity: critical }
            exp_annotations:
              summary: The second grid has not been up to date for 12 hours. The sync's log says why.
      - eval_time: 30m
        alertname: GridvaultSyncNotScraped
        exp_alerts:
          - exp_labels: { job: sync, instance: c, severity: critical }
            exp_annotations:
              summary: The sync to the second grid is not running, or cannot be scraped.

  - name: tenants miss, fail and fill their quotas, and then the jobs cannot be listed
    interval: 1m
    input_series:
      - { series: 'gridvault_domain_overdue_jobs{job="g",domain="acme"}', values: 2x70 }
      - { series: 'gridvault_domain_flagged_jobs{job="g",domain="acme"}', values: 1x70 }
      - { series: 'gridvault_domain_failed_jobs{job="g",domain="acme"}', values: 3x70 }
      - { series: 'gridvault_domain_failed_jobs{job="g",domain="retried"}', values: 1x20 stale }
      - { series: 'gridvault_domain_charged_bytes{job="g",domain="acme"}', values: 95x70 }
      - { series: 'gridvault_domain_charged_bytes{job="g",domain="retried"}', values: 500x70 }
      - { series: 'gridvault_domain_quota_bytes{job="g",domain="acme"}', values: 100x70 }
      - { series: 'gridvault_jobs_known{job="g"}', values: 1x70 0x20 }
    alert_rule_test:
      - eval_time: 65m
        alertname: GridvaultBackupsOverdue
        exp_alerts:
          - exp_labels: { job: g, domain: acme, severity: critical }
            exp_annotations:
              summary: acme has missed backups (2). `gridvault overdue` names them.
      - eval_time: 65m
        alertname: GridvaultBackupsFailed
        exp_alerts:
          - exp_labels: { job: g, domain: acme, severity: warning }
            exp_annotations:
              summary: acme has failed backups (3). `gridvault overdue --problems` says why.
      - eval_time: 65m
        alertname: GridvaultBackupsFlagged
        exp_alerts:
          - exp_labels: { job: g, domain: acme, severity: warning }
            exp_annotations:
              summary: acme has backups that are suddenly all new, far smaller or piling up (1).
      - eval_time: 65m
        alertname: GridvaultQuotaNearlyUsed
        exp_alerts:
          - exp_labels: { job: g, domain: acme, severity: warning }
            exp_annotations:
              summary: acme has used 95% of its quota.
      - eval_time: 90m
        alertname: GridvaultBackupsUnknown
        exp_alerts:
          - exp_labels: { job: g, severity: warning }
            exp_annotations:
              summary: The backup jobs cannot be listed, so a missed backup would raise no alert.
