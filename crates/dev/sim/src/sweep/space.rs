//! The profiles of small, nearly full clusters, whose uploads are as large as the headroom allows.
//!
//! They check against the stores' contents that:
//!
//! - an upload within the reported headroom is saved;
//! - no pack stays in one network while a less valuable replica could give way;
//! - a tab deletes no replicas for copies that it cannot take;
//! - an archive whose samples fail replaces no replica.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use blindcast_client_core::owner::{OwnerClientConfig, UploadConfig, UploadEvent};
use blindcast_format::{Fingerprint, PackSerial, StripeGeometry, TitleId};
use blindcast_holder_core::{TabLimits, TabState};
use blindcast_keys::RootSecret;
use blindcast_router_core::{ReplicationMode, RouterStatistics};
use blindcast_testkit::{plan::Behavior, random::create_rng, workload::derive_identity};
use rand::{RngExt, rngs::StdRng};

use super::{FaultProfile, SeedOutcome};
use crate::{
    AccessLink, ActorId, Control, SYNTHETIC_PACK_LENGTH as PACK_LENGTH, TabSpecification, World,
    WorldConfig,
};

/// Time after a change in which repair and its evictions end.
const SETTLING_DURATION: Duration = Duration::from_secs(60);

const UPLOAD_TIMEOUT: Duration = Duration::from_secs(240);

/// The default with which an archive node samples a bucket.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(8640);

/// The packs of one upload.
const PARITY_PACK_COUNT: u64 = 2;
const MAX_DATA_PACK_COUNT: u64 = 60;

/// Replicas that a tab may delete without a replacement, because its daily volume ends meanwhile.
const MAX_FUTILE_EVICTION_COUNT: usize = 2;

#[derive(Clone, Copy)]
struct Volunteer {
    host: ActorId,
    household: Option<u8>,
    quota_bytes: u64,
    /// The store is writable, and the tab has no daily limit.
    is_unrestricted: bool,
}

impl Volunteer {
    fn get_network(&self) -> Result<u8, ActorId> {
        self.household.ok_or(self.host)
    }
}

struct SpaceRun {
    world: World,
    rng: StdRng,
    /// The running tabs.
    tabs: Vec<Volunteer>,
    archives: Vec<ActorId>,
    saved_serials: BTreeSet<PackSerial>,
    upload_count: u8,
    outcome: SeedOutcome,
}

pub(super) fn run_space_seed(seed: u64) -> SeedOutcome {
    let profile = FaultProfile::from_seed(seed);
    let mut run = SpaceRun::start(seed, profile);
    let fill_ratio = run.rng.random_range(0.6..1.0);
    run.check_upload(fill_ratio);
    match profile {
        FaultProfile::DailyLimits => run.limit_volume(),
        FaultProfile::ReadOnlyStore => run.make_store_read_only(),
        FaultProfile::DamagedArchive => run.damage_archive(),
        _ => run.replace_and_reopen_tabs(),
    }
    let visitor_count = run.rng.random_range(0..=2);
    let visitors = match profile {
        FaultProfile::Households => run.add_tabs(3, Some(1)),
        _ => run.add_tabs(visitor_count, None),
    };
    run.world.run_for(SETTLING_DURATION / 3);
    for _ in 0..2 {
        let ratio = run.rng.random_range(0.7..1.2_f64).min(1.0);
        run.check_upload(ratio);
    }
    run.world.run_for(SETTLING_DURATION);
    run.check_networks();
    for visitor in visitors.into_iter().take(2) {
        run.check_departure(visitor);
    }
    let deleted_count = run.get_statistics().repair.deleted_replica_count;
    run.outcome.occurrences.push(("replica evicted", deleted_count > 0));
    run.outcome
}

fn get_link() -> AccessLink {
    AccessLink::new(40.0, 30.0)
}

fn get_owner() -> RootSecret {
    RootSecret::from_bytes([7; 32])
}

impl SpaceRun {
    fn start(seed: u64, profile: FaultProfile) -> Self {
        let mut rng = create_rng(seed, "space sweep", &[]);
        let config = WorldConfig::new(seed, [1, 3][rng.random_range(0..2)]);
        let mut world =
            World::new(WorldConfig { replication: ReplicationMode::Adaptive, ..config });
        world.enroll_owner(get_owner().derive_signing_key().get_public_key());
        world.run_for(Duration::from_secs(1));
        let archive_count = match profile {
            FaultProfile::DamagedArchive => 2,
            _ => [0, 0, 1, 2][rng.random_range(0..4)],
        };
        let tab_count = rng.random_range(3..=5);
        let mut run = Self {
            archives: (0..archive_count).map(|index| start_archive(&mut world, index)).collect(),
            world,
            rng,
            tabs: Vec::new(),
            saved_serials: BTreeSet::new(),
            upload_count: 0,
            outcome: SeedOutcome::default(),
        };
        run.add_tabs(tab_count, None);
        run.world.run_for(SETTLING_DURATION / 2);
        run
    }

    fn add_tabs(&mut self, count: usize, household: Option<u8>) -> Vec<Volunteer> {
        let first_index = self.tabs.len();
        for _ in 0..count {
            let is_large = household.is_some() || self.rng.random_ratio(1, 4);
            let quota_bytes =
                PACK_LENGTH * self.rng.random_range(if is_large { 80..160 } else { 20..40 });
            let link = AccessLink { household, ..get_link() };
            let host = self.world.start_tabs(1, link, quota_bytes)[0];
            self.tabs.push(Volunteer { host, household, quota_bytes, is_unrestricted: true });
        }
        self.tabs[first_index..].to_vec()
    }

    fn close_tab(&mut self, closed: Volunteer) {
        self.world.control(closed.host, Control::Stop { is_silent: false });
        self.tabs.retain(|tab| tab.host != closed.host);
    }

    fn get_statistics(&mut self) -> RouterStatistics {
        let router = self.world.list_routers()[0];
        self.world
            .call_router(router, |router, _| router.get_statistics())
            .expect("no router fails")
    }

    /// Closes tabs in turn while others replace them, so that they return with spare replicas.
    fn replace_and_reopen_tabs(&mut self) {
        let returning = self.tabs[..self.rng.random_range(1..=3)].to_vec();
        for &tab in &returning {
            self.close_tab(tab);
            self.add_tabs(1, None);
            self.world.run_for(SETTLING_DURATION / 3);
        }
        returning.iter().for_each(|tab| self.world.control(tab.host, Control::Start));
        self.tabs.extend(returning);
    }

    fn limit_volume(&mut self) {
        for index in 0..self.rng.random_range(1..=2) {
            let Volunteer { host, quota_bytes, .. } = self.tabs[index];
            let remaining_bytes = PACK_LENGTH * self.rng.random_range(10..60);
            self.tabs[index].is_unrestricted = false;
            self.world.call_tab(host, |tab, now| {
                let daily_volume_bytes = Some(tab.get_usage().get_period_bytes() + remaining_bytes);
                tab.set_limits(
                    now,
                    TabLimits { quota_bytes, daily_volume_bytes, ..Default::default() },
                );
            });
        }
    }

    fn make_store_read_only(&mut self) {
        self.tabs[0].is_unrestricted = false;
        self.world.make_read_only(self.tabs[0].host);
        self.world.call_tab(self.tabs[0].host, |tab, now| {
            tab.set_store_read_only(true);
            tab.set_store_status(now, Ok(0));
        });
    }

    /// Within the settling time, the archive's regular samples reach only a few of its packs.
    fn damage_archive(&mut self) {
        let archive = self.archives[0];
        for pack in self.world.list_stored_packs(archive) {
            let blocks = Vec::from_iter(pack.get_all_blocks().iter());
            self.world.damage_blocks(archive, pack.serial, &blocks);
        }
        self.world.run_for(SETTLING_DURATION);
        let router = self.world.list_routers()[0];
        let mut damaged = self.world.list_damaged_packs(archive);
        damaged.retain(|pack| {
            let health =
                self.world.call_router(router, |router, _| router.get_pack_health(pack.serial));
            health.is_some_and(|health| health.is_backed)
        });
        if !damaged.is_empty() {
            let problem = format!("{} packs are backed by a damaged archive", damaged.len());
            self.outcome.problems.push(problem);
        }
    }

    /// Uploads a title whose replicas take `ratio` of the headroom, if that holds one.
    fn check_upload(&mut self, ratio: f64) {
        let headroom_bytes = self.get_statistics().capacity.headroom_bytes;
        let total_count = (headroom_bytes as f64 * ratio) as u64 / (3 * PACK_LENGTH);
        let pack_count = total_count.saturating_sub(PARITY_PACK_COUNT).min(MAX_DATA_PACK_COUNT);
        if pack_count == 0 {
            return;
        }
        self.upload_count += 1;
        let initial_counts = self.describe_stores();
        let client = OwnerClientConfig {
            router_urls: self.world.get_router_urls(),
            seed: [self.upload_count; 32],
            is_relay_only: false,
        };
        let title = TitleId([self.upload_count; 16]);
        let config = UploadConfig {
            target_pack_length: Some(PACK_LENGTH as u32),
            geometry: Some(StripeGeometry { parity_per_mille: 0, ..StripeGeometry::default() }),
            ..UploadConfig::new(client, get_owner(), title, Fingerprint::default())
        };
        let uploader = self.world.start_synthetic_upload(get_link(), config, pack_count as u32);
        let event = self.world.run_until(UPLOAD_TIMEOUT, |world| world.take_events(uploader).pop());
        self.world.control(uploader.host, Control::Stop { is_silent: false });
        let result = match event {
            Some((_, UploadEvent::Finished(result))) => result.map_err(|error| error.to_string()),
            _ => Err(format!("no result within {UPLOAD_TIMEOUT:?}")),
        };
        match result {
            Ok(saved) => {
                self.saved_serials.extend(saved.revision.list_all_packs().map(|pack| pack.serial));
            }
            Err(error) => {
                let (counts, archive_count) = (self.describe_stores(), self.archives.len());
                self.outcome.problems.push(format!(
                    "upload {} of {pack_count} packs failed within headroom_bytes={headroom_bytes}: \
                     {error}; beside {archive_count} archives, tabs went from {initial_counts} to {counts}",
                    self.upload_count
                ));
            }
        }
        self.world.run_for(SETTLING_DURATION / 3);
    }

    /// Returns each tab's number of packs, and the number that its quota holds.
    fn describe_stores(&mut self) -> String {
        let describe_store = |tab: &Volunteer| {
            let pack_count = self.world.list_stored_packs(tab.host).len();
            format!("{pack_count}/{}", tab.quota_bytes / PACK_LENGTH)
        };
        Vec::from_iter(self.tabs.iter().map(describe_store)).join(" ")
    }

    /// Closes `tab`, and checks the repair that follows.
    fn check_departure(&mut self, tab: Volunteer) {
        self.close_tab(tab);
        let restricted =
            Vec::from_iter(self.tabs.iter().filter(|tab| !tab.is_unrestricted).copied());
        let counts = Vec::from_iter(
            restricted.iter().map(|tab| self.world.list_stored_packs(tab.host).len()),
        );
        self.world.run_for(SETTLING_DURATION);
        for (tab, previous_count) in restricted.iter().zip(counts) {
            let count = self.world.list_stored_packs(tab.host).len();
            if count + MAX_FUTILE_EVICTION_COUNT < previous_count {
                let problem =
                    format!("{:?} went from {previous_count} replicas to {count}", tab.host);
                self.outcome.problems.push(problem);
            }
        }
        self.check_networks();
    }

    /// Returns the serving tabs that have each saved pack.
    fn list_holders(&mut self) -> BTreeMap<PackSerial, Vec<Volunteer>> {
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for &tab in &self.tabs {
            let state = self.world.call_tab(tab.host, |tab, _| tab.get_statistics().state);
            for pack in self.world.list_stored_packs(tab.host) {
                if state == Some(TabState::Serving) && self.saved_serials.contains(&pack.serial) {
                    holders.entry(pack.serial).or_default().push(tab);
                }
            }
        }
        holders
    }

    /// Without an archive, a pack in one network is worth more than any replica in a third one. The
    /// routers choose among a pack's holders, so all of those outside that network must be able to take it.
    fn check_networks(&mut self) {
        if !self.archives.is_empty() {
            return;
        }
        let holders = self.list_holders();
        let list_networks =
            |tabs: &[Volunteer]| BTreeSet::from_iter(tabs.iter().map(Volunteer::get_network));
        let problem = holders.iter().find_map(|(serial, tabs)| {
            let network = Some(tabs[0].get_network()).filter(|_| list_networks(tabs).len() == 1)?;
            let (other, _) = holders.iter().find(|(_, tabs)| {
                list_networks(tabs).len() >= 3
                    && tabs.iter().all(|tab| tab.is_unrestricted || tab.get_network() == network)
            })?;
            Some(format!("{serial:?} stays in one network, while {other:?} is in three"))
        });
        self.outcome.problems.extend(problem);
    }
}

fn start_archive(world: &mut World, index: u8) -> ActorId {
    let seed = [200 + index; 32];
    let (key, name) = (derive_identity(&seed).0.get_public_key(), index.to_string());
    world.enroll_approved_archive(key, name);
    let archive = world.add_tab(TabSpecification {
        index: None,
        seed,
        access_link: get_link(),
        quota_bytes: u64::MAX,
        behavior: Behavior::Honest,
        packs: Vec::new(),
    });
    world.sample_store(archive, SAMPLE_INTERVAL);
    world.control(archive, Control::Start);
    archive
}
