//! A small cluster, and assertions on what its stores hold.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use blindcast_catalog::{CatalogView, Command, MemoryCatalog, preload_revision};
use blindcast_client_core::owner::{
    OwnerClientConfig, UploadConfig, UploadError, UploadEvent, Uploader,
};
use blindcast_format::{
    Fingerprint, PackRef, PackSerial, PublicKey, Revision, StripeGeometry, TitleId,
};
use blindcast_keys::RootSecret;
use blindcast_router_core::{PackHealth, RepairStatistics, RouterStatistics};
pub(crate) use blindcast_sim::SYNTHETIC_PACK_LENGTH as PACK_LENGTH;
use blindcast_sim::{
    AccessLink, ActorId, Control, NodeHandle, TabSpecification, World, WorldConfig, model_revision,
};
use blindcast_testkit::{Plan, Scenario, plan::Behavior};

pub(crate) const LARGE_QUOTA_BYTES: u64 = 1000 * PACK_LENGTH;

pub(crate) fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub(crate) fn get_link() -> AccessLink {
    AccessLink::new(40.0, 30.0)
}

pub(crate) struct Cluster {
    pub(crate) world: World,
    pub(crate) routers: Vec<ActorId>,
    /// The running tabs, apart from those that a test has taken out.
    pub(crate) tabs: Vec<ActorId>,
    /// Packs of the saved titles.
    pub(crate) serials: BTreeSet<PackSerial>,
    /// Packs that the catalog had from the start.
    pub(crate) preloaded_packs: Vec<PackRef>,
    upload_count: u8,
}

impl Cluster {
    fn create(config: WorldConfig, catalog: MemoryCatalog, preloaded_packs: Vec<PackRef>) -> Self {
        let mut world = World::with_catalog(config, catalog);
        world.enroll_owner(get_owner().derive_signing_key().get_public_key());
        world.run_for(seconds(1));
        let (routers, serials) =
            (world.list_routers(), preloaded_packs.iter().map(|pack| pack.serial).collect());
        Self { world, routers, tabs: Vec::new(), serials, preloaded_packs, upload_count: 0 }
    }

    /// Starts routers whose catalog has modeled titles of about `title_mb` megabytes each.
    pub(crate) fn preload(
        router_count: usize,
        title_count: usize,
        title_mb: u32,
        pack_length: u32,
    ) -> Self {
        Self::preload_world(WorldConfig::new(1, router_count), title_count, title_mb, pack_length)
    }

    pub(crate) fn preload_world(
        config: WorldConfig,
        title_count: usize,
        title_mb: u32,
        pack_length: u32,
    ) -> Self {
        let overrides = [
            format!("catalog.title_count={title_count}"),
            format!("catalog.title_duration_s={}", title_mb * 8000 / 4128),
            "catalog.video_mbit_s=4.0".to_owned(),
        ];
        let scenario =
            Scenario::parse(include_str!("../../../../../scenarios/smoke.toml"), &overrides)
                .unwrap();
        let (catalog, mut packs) = (MemoryCatalog::default(), Vec::new());
        for title in &Plan::new(&scenario).catalog {
            let revision = Arc::new(
                model_revision(title, pack_length, StripeGeometry::default(), packs.len() as u64)
                    .unwrap(),
            );
            catalog
                .write(|tables| preload_revision(tables, Default::default(), &revision))
                .result
                .unwrap();
            packs.extend(revision.list_all_packs());
        }
        Self::create(config, catalog, packs)
    }

    /// Starts a tab whose store has the preloaded packs with the indices that `is_held` accepts.
    pub(crate) fn start_holder(
        &mut self,
        access_link: AccessLink,
        free_bytes: u64,
        is_held: impl Fn(usize) -> bool,
    ) -> ActorId {
        let tab = self.add_holder(access_link, free_bytes, is_held);
        self.restore_tabs(&[tab], Control::Start);
        tab
    }

    /// Like `start_holder`, but the tab has proofs that routers placed its packs.
    pub(crate) fn start_returning_holder(
        &mut self,
        free_bytes: u64,
        is_held: impl Fn(usize) -> bool,
    ) -> ActorId {
        let tab = self.add_holder(get_link(), free_bytes, is_held);
        self.world.prove_initial_packs(tab);
        self.restore_tabs(&[tab], Control::Start);
        tab
    }

    fn add_holder(
        &mut self,
        access_link: AccessLink,
        free_bytes: u64,
        is_held: impl Fn(usize) -> bool,
    ) -> ActorId {
        let packs = self.preloaded_packs.iter().enumerate().filter(|(index, _)| is_held(*index));
        let packs: Vec<_> = packs.map(|(_, pack)| (*pack, 1)).collect();
        self.world.add_tab(TabSpecification {
            index: Some(1000 + self.tabs.len()),
            seed: [self.tabs.len() as u8; 32],
            access_link,
            quota_bytes: free_bytes
                + packs.iter().map(|(pack, _)| u64::from(pack.length)).sum::<u64>(),
            behavior: Behavior::Honest,
            packs,
        })
    }

    pub(crate) fn start_enrolled_archive(&mut self, seed: u8) -> ActorId {
        self.world.enroll_approved_archive(derive_archive_key(seed), seed.to_string());
        self.start_seeded_archive(get_link(), seed)
    }

    /// Starts a node that has only the archive token.
    pub(crate) fn start_unapproved_archive(&mut self, seed: u8) -> ActorId {
        let key = derive_archive_key(seed);
        self.world.commit(Command::EnrollArchive { key, name: seed.to_string() }).unwrap();
        self.start_seeded_archive(get_link(), seed)
    }

    /// Like `start_enrolled_archive`, but the node reads only one block per `interval`, as in a bucket.
    pub(crate) fn start_sampled_archive(&mut self, seed: u8, interval: Duration) -> ActorId {
        let archive = self.start_enrolled_archive(seed);
        self.world.sample_store(archive, interval);
        archive
    }

    /// Starts an archive node that has the preloaded packs.
    pub(crate) fn start_archive(&mut self, access_link: AccessLink) -> ActorId {
        self.start_seeded_archive(access_link, 255)
    }

    fn start_seeded_archive(&mut self, access_link: AccessLink, seed: u8) -> ActorId {
        let archive = self.world.add_tab(TabSpecification {
            index: None,
            seed: [seed; 32],
            access_link,
            quota_bytes: u64::MAX,
            behavior: Behavior::Honest,
            packs: self.preloaded_packs.iter().map(|pack| (*pack, 1)).collect(),
        });
        self.world.control(archive, Control::Start);
        archive
    }

    pub(crate) fn start(router_count: usize, tab_count: usize, quota_bytes: u64) -> Self {
        let mut cluster =
            Self::create(WorldConfig::new(1, router_count), MemoryCatalog::default(), Vec::new());
        cluster.add_tabs(tab_count, quota_bytes);
        cluster.world.run_for(seconds(6));
        cluster
    }

    /// Starts a cluster with large quotas and one title of 20 data packs and 2 parity packs.
    pub(crate) fn start_with_title(router_count: usize, tab_count: usize) -> Self {
        let mut cluster = Self::start(router_count, tab_count, LARGE_QUOTA_BYTES);
        cluster.save_title(1, 20);
        cluster
    }

    pub(crate) fn add_tabs(&mut self, count: usize, quota_bytes: u64) -> Vec<ActorId> {
        let tabs = self.world.start_tabs(count, get_link(), quota_bytes);
        self.tabs.extend(&tabs);
        tabs
    }

    pub(crate) fn start_upload(&mut self, title: u8, pack_count: u32) -> NodeHandle<Uploader> {
        self.start_configured_upload(title, pack_count, |_| {})
    }

    pub(crate) fn start_configured_upload(
        &mut self,
        title: u8,
        pack_count: u32,
        modify_config: impl FnOnce(&mut UploadConfig),
    ) -> NodeHandle<Uploader> {
        self.upload_count += 1;
        let client = OwnerClientConfig {
            router_urls: self.world.get_router_urls(),
            seed: [self.upload_count; 32],
            is_relay_only: false,
        };
        let mut config = UploadConfig {
            target_pack_length: Some(PACK_LENGTH as u32),
            // The tests count packs and size quotas, with and without archives.
            geometry: Some(StripeGeometry::default()),
            lease_duration: seconds(20),
            ..UploadConfig::new(client, get_owner(), TitleId([title; 16]), Fingerprint::default())
        };
        modify_config(&mut config);
        self.world.start_synthetic_upload(get_link(), config, pack_count)
    }

    pub(crate) fn wait_for_upload(
        &mut self,
        uploader: NodeHandle<Uploader>,
    ) -> Result<Arc<Revision>, UploadError> {
        let event = self.world.run_until(seconds(120), |world| world.take_events(uploader).pop());
        let Some((_, UploadEvent::Finished(result))) = event else {
            panic!("the upload did not finish")
        };
        let revision = result?.revision;
        self.serials.extend(revision.list_all_packs().map(|pack| pack.serial));
        Ok(revision)
    }

    /// Also stops the uploader, and gives the routers time to learn of a saved title.
    pub(crate) fn finish_upload(
        &mut self,
        uploader: NodeHandle<Uploader>,
    ) -> Result<Arc<Revision>, UploadError> {
        let result = self.wait_for_upload(uploader);
        self.world.control(uploader.host, Control::Stop { is_silent: false });
        result.inspect(|_| self.world.run_for(seconds(1)))
    }

    pub(crate) fn save_title(&mut self, title: u8, pack_count: u32) -> Arc<Revision> {
        let uploader = self.start_upload(title, pack_count);
        self.finish_upload(uploader).unwrap()
    }

    /// Deletes the only title.
    pub(crate) fn delete_title(&mut self, title: u8) {
        let requester = get_owner().derive_signing_key().get_public_key();
        let title = TitleId([title; 16]);
        let updated = self.world.get_catalog().get_title(title).unwrap().updated;
        self.world.commit(Command::DeleteTitleVersion { requester, title, updated }).unwrap();
        self.serials.clear();
    }

    /// Applies `control` to `tabs`, which then no longer count as holders in assertions.
    pub(crate) fn remove_tabs(&mut self, tabs: &[ActorId], control: Control) {
        tabs.iter().for_each(|tab| self.world.control(*tab, control));
        self.tabs.retain(|tab| !tabs.contains(tab));
    }

    pub(crate) fn close_tabs(&mut self, tabs: &[ActorId]) {
        self.remove_tabs(tabs, Control::Stop { is_silent: false });
    }

    pub(crate) fn restore_tabs(&mut self, tabs: &[ActorId], control: Control) {
        tabs.iter().for_each(|tab| self.world.control(*tab, control));
        self.tabs.extend(tabs);
    }

    /// Returns the tabs whose stores hold each pack, the saved ones and any others.
    pub(crate) fn list_holders(&mut self) -> BTreeMap<PackSerial, Vec<ActorId>> {
        let mut holders: BTreeMap<_, _> =
            self.serials.iter().map(|serial| (*serial, Vec::new())).collect();
        for &tab in &self.tabs {
            for pack in self.world.list_stored_packs(tab) {
                holders.entry(pack.serial).or_default().push(tab);
            }
        }
        holders
    }

    pub(crate) fn list_replica_counts(&mut self) -> Vec<usize> {
        self.list_holders().values().map(Vec::len).collect()
    }

    pub(crate) fn find_fullest_tab(&mut self) -> ActorId {
        *self.tabs.iter().max_by_key(|tab| self.world.list_stored_packs(**tab).len()).unwrap()
    }

    /// Runs until `is_done` accepts the replica counts, and returns the time that this took.
    #[track_caller]
    pub(crate) fn wait_until(
        &mut self,
        timeout: Duration,
        mut is_done: impl FnMut(&[usize]) -> bool,
    ) -> Duration {
        let start = self.world.get_time();
        loop {
            self.world.run_for(Duration::from_millis(50));
            let (counts, elapsed) = (self.list_replica_counts(), self.world.get_time() - start);
            if is_done(&counts) {
                return elapsed;
            }
            assert!(elapsed < timeout, "replica counts after {elapsed:?}: {counts:?}");
        }
    }

    #[track_caller]
    pub(crate) fn wait_for_three_replicas(&mut self, timeout: Duration) -> Duration {
        self.wait_until(timeout, |counts| counts.iter().all(|count| *count == 3))
    }

    pub(crate) fn get_statistics(&mut self, router: usize) -> RouterStatistics {
        self.world.call_router(self.routers[router], |router, _| router.get_statistics()).unwrap()
    }

    pub(crate) fn get_pack_health(&mut self, serial: PackSerial) -> PackHealth {
        self.world.call_router(self.routers[0], |router, _| router.get_pack_health(serial)).unwrap()
    }

    /// Sums a counter over the running routers.
    pub(crate) fn sum_statistic(&mut self, get_counter: fn(&RepairStatistics) -> u64) -> u64 {
        let get_value = |host| {
            self.world.call_router(host, |router, _| get_counter(&router.get_statistics().repair))
        };
        self.routers.iter().copied().filter_map(get_value).sum()
    }

    pub(crate) fn sum_received_bytes(&mut self) -> u64 {
        let get_bytes =
            |tab: &_| self.world.call_tab(*tab, |tab, _| tab.get_statistics().received_bytes);
        self.tabs.iter().filter_map(get_bytes).sum()
    }

    pub(crate) fn count_failed_attempts(&mut self) -> u64 {
        self.sum_statistic(|repair| repair.failed_copy_count + repair.failed_reconstruction_count)
    }

    /// Returns the packs that the running tabs have copied or reconstructed.
    pub(crate) fn count_copies(&mut self) -> u64 {
        let statistics = self
            .tabs
            .iter()
            .filter_map(|tab| self.world.call_tab(*tab, |tab, _| tab.get_statistics()));
        statistics.map(|tab| tab.copied_pack_count + tab.reconstructed_pack_count).sum()
    }

    /// Asserts that every router counts exactly the running tabs, and three holders per pack.
    #[track_caller]
    pub(crate) fn assert_directories_complete(&mut self) {
        for router in 0..self.routers.len() {
            let statistics = self.get_statistics(router);
            let expected = [0, 0, 0, self.serials.len() as u64, 0];
            assert_eq!(statistics.health.pack_counts_by_replica_count, expected, "router {router}");
            assert_eq!(statistics.tabs.counted_count, self.tabs.len() as u64, "router {router}");
            assert!(
                !statistics.network.is_degraded && statistics.repair.is_coordinating,
                "router {router}"
            );
        }
    }
}

pub(crate) fn derive_archive_key(seed: u8) -> PublicKey {
    blindcast_testkit::workload::derive_identity(&[seed; 32]).0.get_public_key()
}

pub(crate) fn get_owner() -> RootSecret {
    RootSecret::from_bytes([7; 32])
}
