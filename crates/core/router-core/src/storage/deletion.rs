//! Deletion of corrupt, surplus and evicted replicas, after challenges of the copies that remain.
//!
//! The holders of a pack have a secret order, the same on every router, in which the first holder
//! of each failure domain precedes all others. A counted replica is deleted only after enough
//! holders that precede it have passed a challenge, so the first holders in that order are never
//! deleted, whatever the coordinators believe. The tab issues a nonce before the challenges and
//! honors it only briefly, so a paused coordinator cannot act on old evidence.
//!
//! An archived pack may go below two replicas once an archive passes too. Its last replica needs
//! whole-pack receipts from two archives, or from the only one that is enrolled.

use std::{collections::BTreeSet, time::Duration};

use blindcast_catalog::PackStatus;
use blindcast_format::{PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    PeerAddress, RequestId, Timestamp,
    mesh::{Evidence, EvidenceKind, Exclusion, GatewayRequest, TabRecord},
    storage::{DeletionNonce, REPLICA_COUNT},
};
use rand::RngExt;
use rustc_hash::FxHashMap;

use super::{
    directory::Directory,
    eviction::Eviction,
    scope::{SCAN_INTERVAL, Scope},
};
use crate::config::RouterConfig;

/// Time after which a deletion is abandoned, because the tab no longer honors its nonce.
const DELETION_TIMEOUT: Duration = Duration::from_secs(5);

struct Plan {
    serial: PackSerial,
    target: PeerAddress,
    /// Holders that must pass a challenge, or sign a receipt if `is_last`.
    retained: Vec<PeerAddress>,
    is_last: bool,
    /// See `GatewayRequest::Delete`.
    is_reserved: bool,
}

struct Deletion {
    pack: PackRef,
    plan: Plan,
    nonce: Option<DeletionNonce>,
    pending_count: usize,
    expiry: Timestamp,
}

pub(super) struct Deletions {
    order_key: [u8; 32],
    pending: FxHashMap<(PackSerial, PeerId), Deletion>,
    requests: FxHashMap<RequestId, (PackSerial, PeerId)>,
}

impl Deletions {
    pub(super) fn new(config: &RouterConfig) -> Self {
        Self {
            order_key: blake3::derive_key("blindcast v1 deletion order", &config.cluster_secret),
            pending: FxHashMap::default(),
            requests: FxHashMap::default(),
        }
    }

    /// Starts to delete the surplus and excluded replicas of `serials`. Returns their number.
    pub(super) fn delete_surplus(
        &mut self,
        scope: &mut Scope,
        serials: &BTreeSet<PackSerial>,
        is_space_low: bool,
    ) -> usize {
        self.pending.retain(|_, deletion| deletion.expiry > scope.now);
        self.requests.retain(|_, key| self.pending.contains_key(key));
        let plans: Vec<_> = (serials.iter())
            .flat_map(|serial| self.plan_cleanup(scope.directory, *serial, is_space_low))
            .take(scope.config.space.max_deletion_count)
            .collect();
        let count = plans.len();
        plans.into_iter().for_each(|plan| self.start_deletion(scope, plan));
        count
    }

    pub(super) fn evict_replicas(&mut self, scope: &mut Scope, evictions: Vec<Eviction>) {
        let (enrolled, mut last_count) = (scope.list_enrolled_archives(), 0);
        for Eviction { serial, archive_count, is_reserved } in evictions {
            let retained_count = scope.directory.get_pack(serial).get_replica_count() - 1;
            let is_last = retained_count == 0;
            last_count += usize::from(is_last);
            let is_holder = |archive: &PeerAddress| scope.directory.is_holder(archive.id, serial);
            let archives: Vec<_> = enrolled.iter().flatten().copied().filter(is_holder).collect();
            if (!is_last || last_count <= scope.config.space.max_last_eviction_count)
                && let Some(archives) = archives.get(..archive_count)
                && let Some(mut plan) =
                    self.plan_deletion(scope.directory, serial, None, retained_count)
            {
                plan.retained.extend(archives);
                self.start_deletion(scope, Plan { is_last, is_reserved, ..plan });
            }
        }
    }

    /// Plans the deletion of a pack's excluded replicas, and of one surplus replica.
    fn plan_cleanup(
        &self,
        directory: &Directory,
        serial: PackSerial,
        is_space_low: bool,
    ) -> impl Iterator<Item = Plan> {
        let is_expendable = move |(holder, reason): &(&TabRecord, Exclusion)| {
            holder.is_responsive
                && !holder.is_archive
                && (is_space_low || *reason != Exclusion::Unavailable)
        };
        let replica_count = directory.get_pack(serial).get_replica_count();
        let excluded =
            directory.list_excluded(serial).filter(is_expendable).map(|(holder, _)| Some(holder));
        let surplus = (is_space_low && replica_count > REPLICA_COUNT).then_some(None);
        excluded
            .chain(surplus)
            .filter_map(move |target| self.plan_deletion(directory, serial, target, REPLICA_COUNT))
    }

    /// Plans the deletion of `excluded`, or else of the last counted holder, unless it is in progress.
    fn plan_deletion(
        &self,
        directory: &Directory,
        serial: PackSerial,
        excluded: Option<&TabRecord>,
        retained_count: usize,
    ) -> Option<Plan> {
        let mut holders: Vec<_> = directory.list_counted(serial).collect();
        holders.sort_by_cached_key(|holder| {
            let mut hasher = blake3::Hasher::new_keyed(&self.order_key);
            *hasher
                .update(&serial.0.to_le_bytes())
                .update(&holder.address.id.0)
                .finalize()
                .as_bytes()
        });
        let mut holders = spread_domains(holders, |holder| holder.domain);
        let target = excluded.or_else(|| holders.pop())?.address;
        let retained = holders.get(..retained_count)?.iter().map(|holder| holder.address).collect();
        let plan = Plan { serial, target, retained, is_last: false, is_reserved: false };
        (!self.pending.contains_key(&(serial, target.id))).then_some(plan)
    }

    pub(super) fn handle_evidence(
        &mut self,
        scope: &mut Scope,
        request: RequestId,
        evidence: &Evidence,
    ) {
        let Some(key @ (serial, _)) = self.requests.remove(&request) else { return };
        let Some(deletion) = self.pending.get_mut(&key) else { return };
        match (evidence, deletion.nonce) {
            (Evidence::DeletionNonce(nonce), None) => {
                deletion.nonce = Some(*nonce);
                let kind = match deletion.plan.is_last {
                    true => EvidenceKind::Receipt { nonce: scope.random.random() },
                    false => EvidenceKind::Challenge,
                };
                for holder in &deletion.plan.retained {
                    self.requests.insert(scope.request_evidence(*holder, deletion.pack, kind), key);
                }
            }
            (Evidence::Passed, _) if deletion.plan.is_last => {}
            (Evidence::Passed | Evidence::Receipt(_), Some(nonce)) => {
                deletion.pending_count -= 1;
                if deletion.pending_count == 0 {
                    let PeerAddress { id: tab, gateway, .. } = deletion.plan.target;
                    let is_reserved = deletion.plan.is_reserved;
                    scope.send_request(
                        gateway,
                        GatewayRequest::Delete { tab, serial, nonce, is_reserved },
                    );
                    scope.statistics.deleted_replica_count += 1;
                    // Retained for one more scan, in which the directory learns of the deletion.
                    deletion.expiry = scope.now + SCAN_INTERVAL;
                }
            }
            // The deletion expires without effect.
            _ => {}
        }
    }

    fn start_deletion(&mut self, scope: &mut Scope, plan: Plan) {
        let Plan { serial, target, .. } = plan;
        let PackStatus::Live(live) = scope.catalog.get_pack(serial) else { return };
        let deletion = Deletion {
            pack: live.pack,
            pending_count: plan.retained.len(),
            plan,
            nonce: None,
            expiry: scope.now + DELETION_TIMEOUT,
        };
        self.pending.insert((serial, target.id), deletion);
        let request = scope.request_evidence(target, live.pack, EvidenceKind::DeletionNonce);
        self.requests.insert(request, (serial, target.id));
    }
}

/// Moves the first holder of each failure domain to the front, and otherwise keeps the order.
fn spread_domains<T>(holders: Vec<T>, get_domain: impl Fn(&T) -> u32) -> Vec<T> {
    let mut domains = BTreeSet::new();
    let (mut first, others): (Vec<_>, Vec<_>) =
        holders.into_iter().partition(|holder| domains.insert(get_domain(holder)));
    first.extend(others);
    first
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn concurrent_deletions_from_all_partial_views_keep_three_replicas_and_their_domains() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..500 {
            let domain_count = random.random_range(1..6);
            let domains: [u32; 7] = std::array::from_fn(|_| random.random_range(0..domain_count));
            let mut remaining: BTreeSet<usize> = (0..7).collect();
            for view in (0..128u32).filter(|view| view.count_ones() > 3) {
                let holders = (0..7).filter(|holder| view >> holder & 1 == 1).collect();
                remaining.remove(
                    spread_domains(holders, |holder: &usize| domains[*holder]).last().unwrap(),
                );
            }
            let actual: BTreeSet<_> = remaining.iter().map(|holder| domains[*holder]).collect();
            assert_eq!(remaining.len(), 3, "{domains:?}");
            assert_eq!(actual.len(), BTreeSet::from(domains).len().min(3), "{domains:?}");
        }
    }
}
