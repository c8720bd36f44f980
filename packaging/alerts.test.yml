# Run with `promtool test rules packaging/alerts.test.yml`.
rule_files: [alerts.yml]
evaluation_interval: 5m
tests:
  - name: a night with a third of the tabs raises no alert
    interval: 1m
    input_series:
      - { series: 'up{job="blindcast"}', values: 1+0x1620 }
      - { series: 'up{job="blindcast-storefront"}', values: 1+0x1620 }
      - { series: 'blindcast_is_leader', values: 1+0x1620 }
      - { series: 'blindcast_network_is_degraded', values: 0+0x1620 }
      - { series: 'blindcast_titles_lost_count', values: 0+0x1620 }
      - { series: 'blindcast_titles_archive_offline_count', values: 0+0x1620 }
      - { series: 'blindcast_titles_unprotected_pack_count', values: 0+0x1620 }
      - { series: 'blindcast_health_pack_count', values: 1000+0x1620 }
      - { series: 'blindcast_health_backlog_replica_count', values: 2000+0x1620 }
      - { series: 'blindcast_capacity_open_tab_count', values: 3+0x1620 }
      - { series: 'blindcast_capacity_required_bytes', values: 3000+0x1620 }
      - { series: 'blindcast_capacity_quota_bytes', values: 1100+0x1620 }
      - { series: 'blindcast_capacity_headroom_bytes', values: 1000+0x1620 }
      - { series: 'blindcast_capacity_exhaustion_s', values: 90000+0x1620 }
      - { series: 'blindcast_tabs_archive_count', values: 2+0x1620 }
      - { series: 'blindcast_tabs_archived_pack_count', values: 1000+0x1620 }
      - { series: 'blindcast_failed_archive_count', values: 0+0x1620 }
      - { series: 'blindcast_awaited_archive_count', values: 0+0x1620 }
      - { series: 'blindcast_conflict_count', values: 0+0x1620 }
      - { series: 'blindcast_unverified_conflict_count', values: 0+0x1620 }
      - { series: 'blindcast_awaited_router_count', values: 0+0x1620 }
      - { series: 'blindcast_catalog_applied_index', values: 5+10x1620 }
      - { series: 'blindcast_catalog_archived_index', values: 0+10x1620 }
      - { series: 'blindcast_seek_duration_seconds_count', values: 0+1000x1620 }
      - { series: 'blindcast_seek_duration_seconds_bucket{le="2"}', values: 0+995x1620 }
      - { series: 'blindcast_certificate_expiry_s', values: 3000000+0x1620 }
      - { series: 'blindcast_backup_time_s', values: 20000+0x1620 }
      - { series: 'blindcast_storefront_fault{kind="storage"}', values: 0+0x1620 }
      - { series: 'blindcast_storefront_request_duration_seconds_count{status="200"}', values: 0+1000x1620 }
      - { series: 'blindcast_storefront_request_duration_seconds_count{status="503"}', values: 0+1x1620 }
      - { series: 'blindcast_storefront_backup_timestamp_seconds', values: 94000+0x1620 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 27h
        exp_samples: []
  - name: a title that stays damaged raises the alert for lost ones
    interval: 1m
    input_series:
      - { series: 'blindcast_network_is_degraded', values: 0+0x20 }
      - { series: 'blindcast_titles_lost_count', values: 0+0x20 }
      - { series: 'blindcast_titles_damaged_count', values: 1+0x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="BlindcastTitlesLost", alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{}', value: 1 }
  - name: each fault raises its alert
    interval: 1m
    input_series:
      - { series: 'up{job="blindcast"}', values: 0+0x1620 }
      - { series: 'up{job="blindcast-storefront"}', values: 1+0x1620 }
      - { series: 'blindcast_is_leader', values: 0+0x1620 }
      - { series: 'blindcast_network_is_degraded', values: 0+0x1620 }
      - { series: 'blindcast_titles_lost_count', values: 1+0x1620 }
      - { series: 'blindcast_titles_archive_offline_count', values: 1+0x1620 }
      - { series: 'blindcast_titles_unprotected_pack_count', values: 1+0x1620 }
      - { series: 'blindcast_health_pack_count', values: 1000+0x1620 }
      - { series: 'blindcast_health_backlog_replica_count', values: 200+0x1620 }
      - { series: 'blindcast_capacity_open_tab_count', values: 3+0x1620 }
      - { series: 'blindcast_capacity_required_bytes', values: 3000+0x1620 }
      - { series: 'blindcast_capacity_quota_bytes', values: 3300+0x1620 }
      - { series: 'blindcast_capacity_headroom_bytes', values: 10+0x1620 }
      - { series: 'blindcast_capacity_exhaustion_s', values: 3600+0x1620 }
      - { series: 'blindcast_tabs_archive_count', values: 0+0x1620 }
      - { series: 'blindcast_tabs_archived_pack_count', values: 900+0x1620 }
      - { series: 'blindcast_failed_archive_count', values: 1+0x1620 }
      - { series: 'blindcast_awaited_archive_count', values: 1+0x1620 }
      - { series: 'blindcast_conflict_count', values: 1+0x1620 }
      - { series: 'blindcast_unverified_conflict_count', values: 1+0x1620 }
      - { series: 'blindcast_awaited_router_count', values: 1+0x1620 }
      - { series: 'blindcast_catalog_applied_index', values: 5+10x1620 }
      - { series: 'blindcast_catalog_archived_index', values: 5+0x1620 }
      - { series: 'blindcast_seek_duration_seconds_count', values: 0+1000x1620 }
      - { series: 'blindcast_seek_duration_seconds_bucket{le="2"}', values: 0+980x1620 }
      - { series: 'blindcast_certificate_expiry_s', values: 1000000+0x1620 }
      - { series: 'blindcast_backup_time_s', values: 0+0x1620 }
      - { series: 'blindcast_storefront_fault{kind="storage"}', values: 1+0x1620 }
      - { series: 'blindcast_storefront_request_duration_seconds_count{status="200"}', values: 0+1000x1620 }
      - { series: 'blindcast_storefront_request_duration_seconds_count{status="503"}', values: 0+50x1620 }
      - { series: 'blindcast_storefront_backup_timestamp_seconds', values: 80000+0x1620 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 27h
        exp_samples:
          - { labels: '{alertname="BlindcastRouterNotReady"}', value: 1 }
          - { labels: '{alertname="BlindcastNoLeader"}', value: 1 }
          - { labels: '{alertname="BlindcastTitlesLost"}', value: 1 }
          - { labels: '{alertname="BlindcastTitlesNeedOfflineArchive"}', value: 1 }
          - { labels: '{alertname="BlindcastArchiveAwaited"}', value: 1 }
          - { labels: '{alertname="BlindcastCatalogConflict"}', value: 1 }
          - { labels: '{alertname="BlindcastArchiveUnverified"}', value: 1 }
          - { labels: '{alertname="BlindcastRouterAwaited"}', value: 1 }
          - { labels: '{alertname="BlindcastReplicasMissing"}', value: 1 }
          - { labels: '{alertname="BlindcastRepairBacklog"}', value: 1 }
          - { labels: '{alertname="BlindcastSeeksSlow"}', value: 1 }
          - { labels: '{alertname="BlindcastCapacityLow"}', value: 1 }
          - { labels: '{alertname="BlindcastCapacityDeclining"}', value: 1 }
          - { labels: '{alertname="BlindcastNoArchive"}', value: 1 }
          - { labels: '{alertname="BlindcastArchiveBehind"}', value: 1 }
          - { labels: '{alertname="BlindcastCatalogNotArchived"}', value: 1 }
          - { labels: '{alertname="BlindcastArchivedCatalogBehind"}', value: 1 }
          - { labels: '{alertname="BlindcastCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="BlindcastCatalogBackupOld"}', value: 1 }
          - { labels: '{alertname="BlindcastStorefrontUnhealthy"}', value: 1 }
          - { labels: '{alertname="BlindcastStorefrontErrors"}', value: 1 }
          - { labels: '{alertname="BlindcastStorefrontBackupOld"}', value: 1 }

  - name: an outage of all routers is critical
    interval: 1m
    input_series:
      - { series: 'up{job="blindcast"}', values: 1+0x9 0+0x20 }
      - { series: 'blindcast_is_leader', values: 1+0x9 stale }
    promql_expr_test:
      - expr: count(ALERTS{alertname="BlindcastNoLeader", alertstate="firing", severity="critical"})
        eval_time: 20m
        exp_samples:
          - { labels: '{}', value: 1 }

  - name: the capacity is low when no tab is online
    interval: 1m
    input_series:
      - { series: 'blindcast_capacity_headroom_bytes', values: 0+0x20 }
      - { series: 'blindcast_capacity_quota_bytes', values: 0+0x20 }
      - { series: 'blindcast_network_is_degraded', values: 0+0x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="BlindcastCapacityLow", alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{}', value: 1 }

  - name: a backup counts for 25 hours although the router that served it is down
    interval: 1m
    input_series:
      - { series: 'blindcast_backup_time_s{instance="a"}', values: 0+0x1559 93600+0x9 stale }
      - { series: 'blindcast_backup_time_s{instance="b"}', values: 0+0x3180 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="BlindcastCatalogBackupOld"})
        eval_time: 50h
        exp_samples: []
      - expr: count(ALERTS{alertname="BlindcastCatalogBackupOld", alertstate="firing"})
        eval_time: 53h
        exp_samples:
          - { labels: '{}', value: 1 }

  - name: a leader without a majority of ready voters is critical
    interval: 1m
    input_series:
      - { series: 'up{job="blindcast",instance="a"}', values: 1+0x60 }
      - { series: 'blindcast_is_ready{instance="a"}', values: 1+0x60 }
      - { series: 'up{job="blindcast",instance="b"}', values: 1+0x60 }
      - { series: 'blindcast_is_ready{instance="b"}', values: 1+0x29 0+0x30 }
      - { series: 'up{job="blindcast",instance="c"}', values: 1+0x60 }
      - { series: 'blindcast_is_ready{instance="c"}', values: 0+0x60 }
      - { series: 'blindcast_is_leader{instance="a"}', values: 1+0x60 }
      - { series: 'blindcast_voter_count{instance="a"}', values: 3+0x60 }
      - { series: 'blindcast_is_voter{instance="a"}', values: 1+0x60 }
      - { series: 'blindcast_is_voter{instance="b"}', values: 1+0x60 }
      - { series: 'blindcast_is_voter{instance="c"}', values: 1+0x60 }
      - { series: 'blindcast_is_voter{instance="d"}', values: 0+0x60 }
      - { series: 'blindcast_is_voter{instance="e"}', values: 0+0x60 }
      - { series: 'up{job="blindcast",instance="d"}', values: 1+0x60 }
      - { series: 'blindcast_is_ready{instance="d"}', values: 1+0x60 }
      - { series: 'up{job="blindcast",instance="e"}', values: 1+0x60 }
      - { series: 'blindcast_is_ready{instance="e"}', values: 1+0x60 }
    promql_expr_test:
      - expr: count(ALERTS{severity="critical"})
        eval_time: 25m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", severity="critical"})
        eval_time: 45m
        exp_samples:
          - { labels: '{}', value: 1 }

  - name: two tabs with ample space beside a full one are no repair backlog
    interval: 1m
    input_series:
      - { series: 'blindcast_network_is_degraded', values: 0+0x60 }
      - { series: 'blindcast_tabs_counted_count', values: 3+0x60 }
      - { series: 'blindcast_capacity_open_tab_count', values: 2+0x60 }
      - { series: 'blindcast_health_pack_count', values: 1000+0x60 }
      - { series: 'blindcast_health_backlog_replica_count', values: 1000+0x60 }
      - { series: 'blindcast_capacity_required_bytes', values: 3000+0x60 }
      - { series: 'blindcast_capacity_quota_bytes', values: 9000+0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="BlindcastRepairBacklog"})
        eval_time: 45m
        exp_samples: []

  - name: an edge that stays down raises a warning, and its restart does not
    interval: 1m
    input_series:
      - { series: 'blindcast_network_is_degraded', values: 0+0x20 }
      - { series: 'blindcast_delivery_absent_edge_count', values: 0 1 0+0x7 1+0x10 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="BlindcastEdgeDown", alertstate="firing"})
        eval_time: 3m
        exp_samples: []
      - expr: count(ALERTS{alertname="BlindcastEdgeDown", alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{}', value: 1 }
