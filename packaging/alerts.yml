# Prometheus alert rules for a scrape job named "blindcast" that has every router as a target,
# and one named "blindcast-storefront".
# Each router that is not degraded reports the tab, health and capacity figures of the whole cluster.
groups:
  - name: blindcast
    rules:
      - alert: BlindcastRouterNotReady
        expr: up{job="blindcast"} == 0 or blindcast_is_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Router {{ $labels.instance }} is down or not ready. See its /ready endpoint.

      - alert: BlindcastNoLeader
        expr: absent(blindcast_is_leader == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A majority of the voters is down. Uploads fail, and a router that restarts refuses viewers.

      # Followers with full disks answer heartbeats, so the leader remains but commits nothing.
      - alert: BlindcastNoReadyMajority
        expr: sum(blindcast_is_ready * blindcast_is_voter) <= max(blindcast_voter_count) / 2
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No majority of the voters is ready, so uploads and deletions may fail. See their /ready endpoints.

      - alert: BlindcastTitlesLost
        expr: >-
          min((blindcast_titles_lost_count + blindcast_titles_damaged_count or blindcast_titles_lost_count)
          and blindcast_network_is_degraded == 0) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} titles are damaged, or lost unless offline nodes return. See `blindcast catalog titles`."

      - alert: BlindcastTitlesNeedOfflineArchive
        expr: min(blindcast_titles_archive_offline_count and blindcast_network_is_degraded == 0) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} titles cannot play while an archive node is offline. See `blindcast archives list`."

      - alert: BlindcastArchiveAwaited
        expr: max(blindcast_awaited_archive_count) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: >-
            Rebooted routers refuse viewers until an archive node has compared logs. `blindcast routers list` names it.
            Start it, or run `blindcast routers confirm ID` if no router's volume was rolled back.

      - alert: BlindcastCatalogConflict
        expr: max(blindcast_conflict_count) > 0
        labels: { severity: critical }
        annotations:
          summary: >-
            A router or an archive node has commands that the leader lacks, so routers refuse all sessions.
            `blindcast routers list` names it. Restore from it, or run `blindcast catalog discard`.

      - alert: BlindcastArchiveUnverified
        expr: max(blindcast_unverified_conflict_count) > 0
        labels: { severity: critical }
        annotations:
          summary: >-
            An archive node claims commands that the routers lack, without a valid signature. Revoked links may play,
            and nothing is deleted. `blindcast archives list` names it. Restore from it, or retire it with `--force`.

      - alert: BlindcastRouterAwaited
        expr: max(blindcast_awaited_router_count) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: >-
            Nothing is deleted, because a router has not answered since `routers confirm`. `awaited_routers` in
            `blindcast routers list --json` has its URL. Start it, remove it, or take it out of `router_urls`.

      # Archived packs may have fewer replicas, as they do every night.
      - alert: BlindcastReplicasMissing
        expr: min(blindcast_titles_unprotected_pack_count and blindcast_network_is_degraded == 0) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} packs are in fewer than three households and on no online archive node."

      # Steady churn keeps 1 to 2% of all packs under repair. The refill after a night takes hours.
      - alert: BlindcastRepairBacklog
        expr: >
          max(blindcast_health_backlog_replica_count / blindcast_health_pack_count
            and blindcast_health_backlog_replica_count >= blindcast_health_backlog_replica_count offset 10m
            and blindcast_capacity_required_bytes < blindcast_capacity_quota_bytes
            and blindcast_capacity_open_tab_count >= 3
            and blindcast_network_is_degraded == 0) > 0.1
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: Repair is behind by {{ $value | humanizePercentage }} of the pack count, and is not catching up.

      - alert: BlindcastSeeksSlow
        expr: >
          1 - sum(rate(blindcast_seek_duration_seconds_bucket{le=~"2(.0)?"}[10m]))
            / sum(rate(blindcast_seek_duration_seconds_count[10m])) > 0.01
          and sum(increase(blindcast_seek_duration_seconds_count[10m])) >= 100
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the seeks take over 2 s."

      - alert: BlindcastEdgeDown
        expr: max(blindcast_delivery_absent_edge_count and blindcast_network_is_degraded == 0) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: An edge with a valid token is down. The dashboard names it. Start it, or run `blindcast edges revoke`.

      - alert: BlindcastCapacityLow
        expr: >
          min(blindcast_capacity_headroom_bytes - 0.02 * blindcast_capacity_quota_bytes
            and blindcast_network_is_degraded == 0) <= 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: The tabs offer too little space. Uploads stop when the headroom is 0.

      - alert: BlindcastCapacityDeclining
        expr: min(blindcast_capacity_exhaustion_s and blindcast_network_is_degraded == 0) < 6 * 3600
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: At the recent rate, the headroom ends in {{ $value | humanizeDuration }}.

      - alert: BlindcastNoArchive
        expr: max(blindcast_tabs_archive_count) == 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: No archive node is online, so films are lost if most tabs close at once.

      - alert: BlindcastArchiveBehind
        expr: max(blindcast_tabs_archived_pack_count) < 0.99 * max(blindcast_health_pack_count)
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: An archive node lacks more than 1% of the saved packs.

      - alert: BlindcastCatalogNotArchived
        expr: min(blindcast_failed_archive_count) > 0
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: An enrolled archive node does not follow the catalog. See `blindcast archives list`.

      - alert: BlindcastArchivedCatalogBehind
        expr: min(blindcast_catalog_archived_index) < min(blindcast_catalog_applied_index offset 5m)
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: An archive node is online but over 5 minutes behind the catalog. See its health check.

      - alert: BlindcastCertificateExpiring
        expr: blindcast_certificate_expiry_s - time() < 14 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.

      - alert: BlindcastCatalogBackupOld
        expr: time() - max(max_over_time(blindcast_backup_time_s[25h])) > 25 * 3600
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The catalog has no backup from the last day. See `journalctl -u blindcast-backup`.

  - name: blindcast-storefront
    rules:
      - alert: BlindcastStorefrontUnhealthy
        expr: up{job="blindcast-storefront"} == 0 or blindcast_storefront_fault == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The storefront is down or has a fault. See its /healthz endpoint.

      - alert: BlindcastStorefrontErrors
        expr: >
          sum(rate(blindcast_storefront_request_duration_seconds_count{status=~"5.."}[10m]))
            / sum(rate(blindcast_storefront_request_duration_seconds_count[10m])) > 0.01
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the storefront's requests fail."

      - alert: BlindcastStorefrontBackupOld
        expr: time() - blindcast_storefront_backup_timestamp_seconds > 2 * 3600
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The storefront has no recent backup. See `journalctl -u blindcast-storefront-backup`.
