# Prometheus alert rules for a scrape job named "blindcast" that has every router as a target.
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
        expr: max(blindcast_is_leader) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A majority of the voters is down. Uploads fail, and a router that restarts refuses viewers.

      - alert: BlindcastTitlesLost
        expr: min(blindcast_titles_lost_count and blindcast_network_is_degraded == 0) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} titles are lost unless offline nodes return. See `blindcast catalog titles`."

      - alert: BlindcastPacksUnavailable
        expr: min(blindcast_health_unavailable_pack_count and blindcast_network_is_degraded == 0) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} packs are on no tab."

      # Steady churn keeps 1 to 2% of all packs under repair.
      - alert: BlindcastRepairBacklog
        expr: >
          max(blindcast_health_backlog_replica_count / blindcast_health_pack_count
            and blindcast_network_is_degraded == 0) > 0.1
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: Repair is behind by {{ $value | humanizePercentage }} of the pack count.

      - alert: BlindcastCapacityLow
        expr: >
          min(blindcast_capacity_headroom_bytes / blindcast_capacity_quota_bytes
            and blindcast_network_is_degraded == 0) < 0.02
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
          summary: The archive node lacks more than 1% of the saved packs.

      - alert: BlindcastCatalogNotArchived
        expr: min(blindcast_failed_archive_count) > 0
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: An enrolled archive node does not follow the catalog. See `blindcast archives list`.
