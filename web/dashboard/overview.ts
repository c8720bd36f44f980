// The response of /api/v1/overview, reduced to the fields that the page shows.

export interface Gauges {
  tabs: {
    counted_count: number;
    unresponsive_count: number;
    relay_only_count: number;
    returned_count: number;
    archive_count: number;
    archived_pack_count: number;
  };
  health: {
    pack_count: number;
    /** Saved packs with 0, 1, 2, 3, and more than 3 counted holders. */
    pack_counts_by_replica_count: [number, number, number, number, number];
    under_replicated_pack_count: number;
    unavailable_pack_count: number;
    backlog_replica_count: number;
  };
  capacity: {
    quota_bytes: number;
    required_bytes: number;
    headroom_bytes: number;
    exhaustion_s: number | null;
  };
}

export interface Point {
  time_s: number;
  gauges: Gauges | null;
  unready_router_count: number;
  repair_bytes_per_s: number;
  seek_p50_ms: number | null;
  seek_p99_ms: number | null;
}

export interface Edge {
  url: string;
  load: {
    uplink_bytes_per_s: number;
    backlog: { secs: number; nanos: number };
    connection_count: number;
    sent_bytes: number;
  };
}

export interface RouterStatus {
  version: string;
  uptime_s: number;
  reason: string | null;
  is_leader: boolean;
  voters: number[];
  connection_count: number;
  catalog: { applied_index: number | null; totals: { title_count: number } };
  statistics: {
    tabs: { local_count: number };
    delivery: { edges: Edge[]; absent_edges: string[]; viewer_count: number };
    repair: {
      mean_visit_s: number | null;
      median_visit_s: number | null;
      unknown_replica_count: number;
    };
    is_archive_required: boolean;
  } | null;
}

export interface RouterEntry {
  id: number;
  url: string;
  status: RouterStatus | null;
}

export interface HotTitle {
  title_id: string;
  viewer_count: number;
  cache_count: number;
}

export type TitleState =
  "safe" | "degraded" | "archive_only" | "damaged" | "archive_offline" | "lost";

export interface TitleHealth {
  title_id: string;
  state: TitleState;
  pack_count: number;
  degraded_pack_count: number;
}

export interface ArchiveStatus {
  name: string;
  is_retired: boolean;
  is_online: boolean;
  stored_index: number | null;
  is_conflicting: boolean;
  is_unverified: boolean;
}

export interface Overview {
  gauges: Gauges | null;
  costs: {
    tab_bytes_per_hour: number;
    router_bytes_per_month: number;
    archive_bytes_per_month: number;
  };
  title_counts: Record<`${TitleState | "degraded_pack"}_count`, number> | null;
  /** The worst titles. */
  titles: TitleHealth[];
  archives: ArchiveStatus[];
  storefront: {
    state: "unmonitored" | "healthy" | "faulty" | "failing" | "unreachable";
    cause?: string;
  };
  routers: RouterEntry[];
  hot_titles: HotTitle[];
  /** The published ones, by ID. */
  title_names: Partial<Record<string, string>>;
  points: Point[];
}
