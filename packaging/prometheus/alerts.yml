# Alerts for a grid. docs/operations.md says what to do about each.
#
# The gridvault_grid_* series come from whichever coordinator is active. Rules aggregate them by job, so that a change
# of coordinator does not reset an alert. Give each grid a job of its own, whose name begins with `gridvault`.
#
# While most nodes are down, the coordinators keep passing the lease on, and many scrapes find none of those series. So the
# rules for an outage fall back on their last values.
groups:
  - name: gridvault-safety
    rules:
      - alert: GridvaultDataUnavailable
        expr: >-
          (max by (job) (gridvault_grid_health{state="unavailable"})
          or on (job) max by (job) (last_over_time(gridvault_grid_health{state="unavailable"}[4m]))) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Some backups cannot be read. Bring back the nodes that are down.

      - alert: GridvaultMostNodesUnreachable
        expr: >-
          (max by (job) (gridvault_grid_cannot_tell)
          or on (job) max by (job) (last_over_time(gridvault_grid_cannot_tell[4m]))) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Most nodes are down, or the coordinator is cut off from them. Backups may be unreadable.

      - alert: GridvaultMoreDataUnavailable
        # A loss can keep the alert above firing for weeks, as when a broken version is locked.
        expr: >-
          (
            max by (job) (gridvault_grid_lost_blocks)
              > max by (job) (max_over_time(gridvault_grid_lost_blocks[30m] offset 30m))
            or max by (job) (gridvault_grid_supernodes{state="unavailable"})
              > max by (job) (max_over_time(gridvault_grid_supernodes{state="unavailable"}[30m] offset 30m))
          ) and on (job) gridvault_grid_health{state="unavailable"} offset 30m == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: More data is out of reach than half an hour ago.

      - alert: GridvaultMarginLow
        expr: >-
          (min by (job) (gridvault_grid_margin{of="nodes"})
          or on (job) min by (job) (last_over_time(gridvault_grid_margin{of="nodes"}[4m]))) <= 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The grid can survive the loss of only {{ $value }} more nodes.

      - alert: GridvaultOvercrowded
        expr: max by (job, place) (gridvault_grid_overcrowded_supernodes) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Some blocks have over three fragments in one {{ $labels.place }}, whose loss would put them out of reach.

      - alert: GridvaultDegraded
        expr: >-
          max by (job) (gridvault_grid_health{state="degraded"}) == 1
          or max by (job) (gridvault_grid_supernodes{state="degraded"}) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: Some blocks have lacked fragments for an hour.

      - alert: GridvaultRepairStalled
        expr: >-
          max by (job) (min_over_time(gridvault_grid_pending_bytes[30m])) > 0
          unless on (job) resets(gridvault_grid_pending_bytes[30m]) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: There are fragments to rebuild or move, and their amount has not fallen for half an hour.

      - alert: GridvaultAuditFailed
        expr: max by (job) (gridvault_grid_audit_failed) == 1
        labels: { severity: critical }
        annotations:
          summary: An audit disagreed with the reference counts, so no block is being deleted.

  - name: gridvault-machines
    rules:
      - alert: GridvaultNoCoordinator
        # The gridvault_grid_* series vanish without an active coordinator, so this rule must not depend on them.
        expr: count by (job) (gridvault_ready{job!~"sync.*"}) unless on (job) gridvault_coordinator_active == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No coordinator is active, so there is no failover, and other alerts cannot fire.

      - alert: GridvaultRegistryNeedsRebuild
        expr: gridvault_coordinator_needs_rebuild == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: >-
            {{ $labels.instance }} governs nothing: its registry is empty, old or another grid's.
            Run `gridvault coordinator rebuild`.

      - alert: GridvaultNotScraped
        # `absent` alone is silent while any other grid answers.
        expr: >-
          max by (job) (up{job=~"gridvault.*"}) == 0
          or absent(gridvault_ready{job!~"sync.*"}) unless on () up{job=~"gridvault.*"}
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: No node or coordinator can be scraped. Is the grid down, or the token revoked?

      - alert: GridvaultTargetNotScraped
        # The only sign of a standby coordinator that has died.
        expr: up{job=~"gridvault.*"} == 0 and on (job) max by (job) (up) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped, though the rest of its grid can."

      - alert: GridvaultNotReady
        expr: gridvault_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs, but cannot do its job. Its /readyz says why."

      - alert: GridvaultNodeDown
        expr: >-
          (max by (job, node) (gridvault_grid_node_up)
          or on (job) min by (job, node) (last_over_time(gridvault_grid_node_up[4m]))) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is down."

      - alert: GridvaultDiskFailed
        # A disk that was taken out of its node's configuration has no folder.
        expr: max by (job, node, folder) (gridvault_grid_failed_folder) or on (job, node) max by (job, node) (gridvault_grid_node_failed_disks) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A disk of {{ $labels.node }} has failed or is missing{{ with $labels.folder }}, at {{ . }}{{ end }}.

      - alert: GridvaultDiskMissing
        # A node that has no disk at all does not join, so only its own metrics name its folders.
        expr: gridvault_node_failed_folder and on (job, instance) gridvault_node_missing_disks > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs without its disk at {{ $labels.folder }}."

      - alert: GridvaultMixedVersions
        expr: count by (job) (count by (job, version) (gridvault_build_info)) > 1
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: An upgrade has been left unfinished.

  - name: gridvault-service
    rules:
      - alert: GridvaultNotWritable
        expr: >-
          (min by (job) (gridvault_grid_writable)
          or on (job) min by (job) (last_over_time(gridvault_grid_writable[4m]))) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Backups cannot be stored. The grid is full, or too few nodes are up.

      - alert: GridvaultNearlyFull
        # By the fullest disk. The grid's own figure is for where the nodes are not scraped.
        expr: >-
          max by (job) (gridvault_disk_used_bytes / (gridvault_disk_limit_bytes > 0)
          or gridvault_grid_stored_bytes / gridvault_grid_capacity_bytes) >= 0.8
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The grid, or its fullest disk, is {{ $value | humanizePercentage }} full.

      - alert: GridvaultWritesFailing
        expr: >-
          sum by (job) (rate(gridvault_gateway_failed_calls_total{call="write"}[5m]))
          > 0.1 * sum by (job) (rate(gridvault_gateway_call_seconds_count{call="write"}[5m]))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: More than one write fails for every ten that succeed.

      - alert: GridvaultCollectionStalled
        # Assumes the default epoch_every of four hours.
        expr: max by (job) (gridvault_grid_epoch) == max by (job) (gridvault_grid_epoch offset 1d)
        labels: { severity: warning }
        annotations:
          summary: Garbage collection has not advanced for a day, so no space is being freed.

  - name: gridvault-tenants
    rules:
      - alert: GridvaultBackupsOverdue
        expr: max by (job, domain) (gridvault_domain_overdue_jobs) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.domain }} has missed backups ({{ $value }}). `gridvault overdue` names them."

      - alert: GridvaultBackupsFailed
        expr: max by (job, domain) (gridvault_domain_failed_jobs) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.domain }} has failed backups ({{ $value }}). `gridvault overdue --problems` says why."

      - alert: GridvaultBackupsFlagged
        expr: max by (job, domain) (gridvault_domain_flagged_jobs) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.domain }} has backups that are suddenly all new, far smaller or piling up ({{ $value }})."

      - alert: GridvaultBackupsUnknown
        expr: max by (job) (gridvault_jobs_known) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The backup jobs cannot be listed, so a missed backup would raise no alert.

      - alert: GridvaultQuotaNearlyUsed
        expr: max by (job, domain) (gridvault_domain_charged_bytes / gridvault_domain_quota_bytes) >= 0.9
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.domain }} has used {{ $value | humanizePercentage }} of its quota."

  # These come from `gridvault sync --follow`. Give it a job whose name begins with `sync`.
  - name: gridvault-second-site
    rules:
      - alert: GridvaultSyncBehind
        expr: gridvault_sync_lag_seconds > 12 * 3600
        labels: { severity: critical }
        annotations:
          summary: The second grid has not been up to date for 12 hours. The sync's log says why.

      - alert: GridvaultSyncChangesWait
        expr: gridvault_sync_waiting_changes > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Changes wait for the second grid's administrator. `gridvault sync --settings` lists them.

      - alert: GridvaultSyncNotScraped
        expr: up{job=~"sync.*"} == 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: The sync to the second grid is not running, or cannot be scraped.
