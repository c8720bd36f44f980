// The conditions under which the cluster is not healthy.

import { collectEdges } from "./edges";
import { formatCount, formatDuration, formatSignedBytes } from "./format";
import type { Overview } from "./overview";

/** Share of degraded packs above which the page warns. Steady churn keeps 1 to 2% under repair. */
const DEGRADED_WARNING_RATIO = 0.05;
const REPLICA_COUNT = 3;
/** Share of the quota below which the headroom is low, as in the alert rules. */
const LOW_HEADROOM_RATIO = 0.02;
/** Seconds to exhaustion below which the page warns. */
const EXHAUSTION_WARNING_S = 6 * 3600;

export interface Alert {
  severity: "warning" | "danger";
  text: string;
}

export function listAlerts(overview: Overview): Alert[] {
  const { routers, gauges, archives, storefront, title_counts: titles } = overview;
  const alerts: Alert[] = [];
  const addAlert = (isActive: boolean, severity: Alert["severity"], text: string) => {
    if (isActive) {
      alerts.push({ severity, text });
    }
  };
  const failedIds = routers.filter(({ status }) => status?.reason !== null).map(({ id }) => id);
  const hasLeader = routers.some(({ status }) => status?.is_leader);
  addAlert(!hasLeader, "danger", "The catalog has no leader, so uploads and deletions wait.");
  addAlert(failedIds.length > 0, "warning", `Routers that are not ready: ${failedIds.join(", ")}.`);
  const leader = routers.find(({ status }) => status?.is_leader)?.status;
  // Followers with full disks answer heartbeats, so the leader remains but commits nothing.
  const voters = leader?.voters ?? [];
  addAlert(
    hasLeader && 2 * voters.filter((id) => failedIds.includes(id)).length >= voters.length,
    "danger",
    "No majority of the voters is ready, so uploads and deletions may fail.",
  );
  addAlert(
    storefront.state === "unreachable",
    "danger",
    `This router cannot reach the storefront. While it is down, nobody can rent a film or open the player. ${storefront.cause}`,
  );
  addAlert(
    storefront.state === "faulty" || storefront.state === "failing",
    storefront.state === "failing" ? "danger" : "warning",
    `The storefront reports a fault: ${storefront.cause}`,
  );
  // A router that is not ready may only be behind the catalog.
  const unknownCount = routers
    .map(
      ({ status }) =>
        (status?.reason === null && status.statistics?.repair.unknown_replica_count) || 0,
    )
    .reduce((sum, count) => sum + count, 0);
  addAlert(
    unknownCount > 0,
    "warning",
    `Replicas of packs that the catalog lacks, as after a restore: ${formatCount(unknownCount)}. Nothing repairs them. Restore a later catalog, or upload their films again and run "blindcast catalog collect-unknown".`,
  );
  const { absentUrls } = collectEdges(routers);
  addAlert(
    absentUrls.length > 0,
    "warning",
    `Edges that are down: ${absentUrls.join(", ")}. Start them, or end their tokens with "blindcast edges revoke".`,
  );
  for (const archive of archives.filter((archive) => !archive.is_retired)) {
    // An archive node reports its progress to the leader.
    addAlert(
      hasLeader && !archive.is_online,
      "danger",
      `Archive node ${archive.name} is offline, so uploads fail until it returns or is retired.`,
    );
    addAlert(
      archive.is_online && (archive.stored_index ?? 0) < (leader?.catalog.applied_index ?? 0),
      "warning",
      `Archive node ${archive.name} has not stored the latest commands.`,
    );
    addAlert(
      archive.is_conflicting,
      "danger",
      `Archive node ${archive.name} has confirmed commands that the catalog lacks.`,
    );
  }
  for (const archive of archives) {
    addAlert(
      archive.is_unverified,
      "danger",
      `Archive node ${archive.name} claims commands that the catalog lacks, without a valid signature. Nothing is deleted meanwhile.`,
    );
  }
  // A router without figures is cut off, and does not see the tabs of the others.
  if (titles !== null && gauges !== null) {
    addAlert(
      titles.lost_count > 0,
      "danger",
      `Titles that are lost unless offline nodes return: ${formatCount(titles.lost_count)}.`,
    );
    addAlert(
      titles.damaged_count > 0,
      "danger",
      `Titles that may not play until their damaged replicas are repaired: ${formatCount(titles.damaged_count)}.`,
    );
    addAlert(
      titles.archive_offline_count > 0,
      "danger",
      `Titles that cannot play while an archive node is offline: ${formatCount(titles.archive_offline_count)}.`,
    );
    addAlert(
      titles.archive_only_count > 0,
      "warning",
      `Titles that need an archive node: ${formatCount(titles.archive_only_count)}.`,
    );
    addAlert(
      titles.degraded_pack_count > DEGRADED_WARNING_RATIO * gauges.health.pack_count,
      "warning",
      `Packs in too few households: ${formatCount(titles.degraded_pack_count)}.`,
    );
  }
  addAlert(gauges === null, "danger", "No router is ready, so the cluster's figures are unknown.");
  if (gauges !== null) {
    const { tabs, health, capacity } = gauges;
    addAlert(
      tabs.counted_count < REPLICA_COUNT,
      "danger",
      "Fewer than three tabs are online, so uploads are refused.",
    );
    addAlert(
      capacity.headroom_bytes <= 0,
      "danger",
      "The tabs offer too little space, so uploads are refused.",
    );
    addAlert(
      capacity.headroom_bytes > 0 &&
        capacity.headroom_bytes < LOW_HEADROOM_RATIO * capacity.quota_bytes,
      "warning",
      `Only ${formatSignedBytes(capacity.headroom_bytes / REPLICA_COUNT)} of further packs, parity included, fit on three distinct tabs, so larger uploads are refused.`,
    );
    addAlert(
      capacity.headroom_bytes > 0 && (capacity.exhaustion_s ?? Infinity) < EXHAUSTION_WARNING_S,
      "warning",
      `At the recent rate, the headroom ends in ${formatDuration(capacity.exhaustion_s ?? 0)}.`,
    );
    addAlert(
      archives.every((archive) => archive.is_retired) &&
        routers.some(({ status }) => status?.statistics?.is_archive_required),
      "danger",
      "No archive node is enrolled, so uploads are refused.",
    );
    addAlert(
      tabs.archive_count === 0,
      "warning",
      "No archive node is online, so films are lost if most tabs close at once.",
    );
    addAlert(
      tabs.archive_count > 0 && tabs.archived_pack_count < health.pack_count,
      "warning",
      `Packs that are archived: ${formatCount(tabs.archived_pack_count)} of ${formatCount(health.pack_count)}.`,
    );
  }
  return alerts;
}
