//! The owner protocol from end to end, with real bytes in virtual time.

mod archives;
mod exports;
mod faults;
mod keys;
mod late_requests;
mod model;
mod receipts;
mod repair;
mod requests;
mod revisions;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use blindcast_catalog::{CatalogView, iterate_packs};
use blindcast_client_core::owner::{
    CommitState, KnownEpochs, OwnerClientConfig, SavedUpload, Source, SourceRequest, SourceSegment,
    SourceTrack, UploadConfig, UploadError, UploadEvent, Uploader,
};
use blindcast_client_core::reader::{Reader, ReaderEvent};
use blindcast_format::{
    MerkleRoot, PackRef, Revision, SegmentIndex, TicketId, TitleId, TrackIndex,
};
use blindcast_keys::{Link, LinkIssuer, RootSecret, TrackSelection};
use blindcast_protocol::locate::ReadMode;
use blindcast_sim::{AccessLink, ActorId, Control, NodeHandle, World, WorldConfig};

const TITLE: TitleId = TitleId([1; 16]);
const SEGMENT_COUNT: u32 = 24;
const SEGMENT_LENGTH: u32 = 60_000;
/// Four segments of one track fit in a pack.
const TARGET_PACK_LENGTH: u32 = 256 << 10;
const TIMEOUT: Duration = Duration::from_secs(400);

/// Plaintext that a test describes by its differences from a default.
#[derive(Clone, Debug)]
struct Film {
    track_names: Vec<&'static str>,
    changed_segments: Vec<u32>,
    first_chapter_length: u32,
}

impl Default for Film {
    fn default() -> Self {
        Self { track_names: vec!["video"], changed_segments: Vec::new(), first_chapter_length: 10 }
    }
}

impl Film {
    fn change_segments(changed_segments: &[u32]) -> Self {
        Self { changed_segments: changed_segments.into(), ..Self::default() }
    }

    fn create_plaintext(&self, track: TrackIndex, segment: SegmentIndex) -> Vec<u8> {
        let name = self.track_names[usize::from(track.0)];
        let pattern =
            format!("{name} {} {}", segment.0, self.changed_segments.contains(&segment.0));
        pattern.bytes().cycle().take(SEGMENT_LENGTH as usize).collect()
    }

    fn create_source(&self) -> Source {
        let create_segment = |index| SourceSegment {
            start_ms: 2000 * index,
            duration_ms: 2000,
            length: SEGMENT_LENGTH,
        };
        let create_track = |name: &&str| SourceTrack {
            name: (*name).into(),
            initialization: Vec::new(),
            range_lengths: vec![
                self.first_chapter_length,
                SEGMENT_COUNT - self.first_chapter_length,
            ],
            segments: (0..SEGMENT_COUNT).map(create_segment).collect(),
        };
        let film = self.clone();
        let read_segment = move |track: TrackIndex, segment: SegmentIndex, buffer: &mut [u8]| {
            buffer.copy_from_slice(&film.create_plaintext(track, segment));
            Ok(())
        };
        Source {
            metadata: Vec::new(),
            cut: self.first_chapter_length.to_le_bytes().into(),
            tracks: self.track_names.iter().map(create_track).collect(),
            reader: Arc::new(read_segment),
        }
    }
}

struct Cluster {
    world: World,
    /// The running tabs.
    tabs: Vec<ActorId>,
    owner: RootSecret,
    client_count: u8,
    /// A relocated revision still lists the lost packs that its chunks have left.
    may_relocate: bool,
}

/// What an uploader reported.
struct Outcome {
    result: Result<SavedUpload, UploadError>,
    is_source_required: bool,
    known_epochs: KnownEpochs,
    commit_state: CommitState,
}

impl Cluster {
    fn start(tab_count: usize) -> Self {
        Self::start_with_quota(tab_count, 64 << 20)
    }

    fn start_with_quota(tab_count: usize, quota_bytes: u64) -> Self {
        Self::start_in_world(WorldConfig::new(1, 3), tab_count, quota_bytes)
    }

    fn start_in_world(config: WorldConfig, tab_count: usize, quota_bytes: u64) -> Self {
        let mut world = World::new(config);
        let owner = RootSecret::from_bytes([1; 32]);
        world.enroll_owner(owner.derive_signing_key().get_public_key());
        let tabs = world.start_tabs(tab_count, AccessLink::new(50.0, 30.0), quota_bytes);
        world.run_for(Duration::from_secs(10));
        Self { world, tabs, owner, client_count: 0, may_relocate: false }
    }

    fn create_client_config(&mut self) -> OwnerClientConfig {
        self.client_count += 1;
        let router_urls = self.world.get_router_urls();
        OwnerClientConfig { router_urls, seed: [self.client_count; 32], is_relay_only: false }
    }

    fn create_upload_config(&mut self, film: &Film) -> UploadConfig {
        let fingerprint = self.owner.compute_fingerprint(TITLE, format!("{film:?}").as_bytes());
        let config =
            UploadConfig::new(self.create_client_config(), self.owner.clone(), TITLE, fingerprint);
        UploadConfig { target_pack_length: Some(TARGET_PACK_LENGTH), ..config }
    }

    /// The uplink carries the default film in about 8 s.
    fn start_configured_upload(
        &mut self,
        film: &Film,
        config: UploadConfig,
    ) -> NodeHandle<Uploader> {
        self.spawn_uploader(film.create_source(), config, AccessLink::new(2.0, 30.0))
    }

    fn spawn_uploader(
        &mut self,
        source: Source,
        config: UploadConfig,
        link: AccessLink,
    ) -> NodeHandle<Uploader> {
        self.spawn_uploader_with(move |_| source.clone(), config, link)
    }

    fn spawn_uploader_with(
        &mut self,
        create_source: impl Fn(SourceRequest) -> Source + Send + 'static,
        config: UploadConfig,
        link: AccessLink,
    ) -> NodeHandle<Uploader> {
        let create_uploader = move |now| Uploader::new(config.clone(), now);
        self.world.spawn(link, create_uploader, move |uploader, now, event| {
            match event {
                UploadEvent::Job(job) => uploader.complete_job(now, job.run()),
                UploadEvent::SourceRequired => {
                    uploader.set_source(now, create_source(uploader.get_source_request().unwrap()));
                    return Some(event);
                }
                _ => return Some(event),
            }
            None
        })
    }

    fn start_upload(&mut self, film: &Film) -> NodeHandle<Uploader> {
        let config = self.create_upload_config(film);
        self.start_configured_upload(film, config)
    }

    /// Runs until tabs hold some, but not all, of the packs of the first upload.
    fn run_until_partly_stored(&mut self) {
        let tabs = &self.tabs;
        let has_pack =
            |world: &mut World| tabs.iter().any(|tab| !world.list_stored_packs(*tab).is_empty());
        self.world
            .run_until(TIMEOUT, |world| has_pack(world).then_some(()))
            .expect("a pack is stored");
        assert!(
            self.count_replicas().len() < self.world.get_catalog().get_totals().pack_count as usize
        );
    }

    /// Checks that a saved result has an acknowledgement and 3 stored replicas of every pack.
    fn finish_upload(&mut self, uploader: NodeHandle<Uploader>) -> Outcome {
        let (mut is_source_required, mut acknowledged) = (false, BTreeSet::new());
        let result = self.world.run_until(TIMEOUT, |world| {
            for (_, event) in world.take_events(uploader) {
                match event {
                    UploadEvent::SourceRequired => is_source_required = true,
                    UploadEvent::PackAcknowledged { pack, .. } => drop(acknowledged.replace(pack)),
                    UploadEvent::Finished(result) => return Some(result),
                    UploadEvent::Job(_) => unreachable!("jobs run inline"),
                }
            }
            None
        });
        let result = result.expect("the upload ends");
        let (known_epochs, commit_state) = (self.world).call(uploader, |uploader, _| {
            (uploader.get_known_epochs(), uploader.get_commit_state())
        });
        self.world.control(uploader.host, Control::Stop { is_silent: false });
        let replica_counts = self.count_replicas();
        let list_packs = |saved: &SavedUpload| match self.may_relocate {
            true => {
                Vec::from_iter(saved.revision.list_used_packs().into_iter().map(|(pack, _)| pack))
            }
            false => saved.revision.list_all_packs().copied().collect(),
        };
        for pack in result.iter().flat_map(list_packs) {
            assert!(
                acknowledged.contains(&pack) && replica_counts.get(&pack) >= Some(&3),
                "{pack:?}"
            );
        }
        Outcome { result, is_source_required, known_epochs, commit_state }
    }

    fn upload_film(&mut self, film: &Film) -> SavedUpload {
        let uploader = self.start_upload(film);
        self.finish_upload(uploader).result.unwrap()
    }

    /// Uploads `film` with the changes that `configure` makes to the default configuration.
    fn upload_with(&mut self, film: &Film, configure: impl FnOnce(&mut UploadConfig)) -> Outcome {
        let mut config = self.create_upload_config(film);
        configure(&mut config);
        let uploader = self.start_configured_upload(film, config);
        self.finish_upload(uploader)
    }

    fn list_roots(&mut self) -> Vec<MerkleRoot> {
        self.world.get_catalog().get_title(TITLE).map(|title| title.revisions).unwrap_or_default()
    }

    fn run_until_committed(&mut self, revision_count: usize) {
        let is_committed = |world: &mut World| {
            let title = world.get_catalog().get_title(TITLE);
            title.is_some_and(|title| title.revisions.len() == revision_count).then_some(())
        };
        self.world.run_until(TIMEOUT, is_committed).expect("the revision is committed");
    }

    /// Replaces every tab that holds a pack, and waits until the routers know.
    fn lose_all_packs(&mut self) {
        self.replace_tabs(|_| true);
        self.world.run_for(Duration::from_secs(20));
    }

    fn count_replicas(&mut self) -> BTreeMap<PackRef, usize> {
        let mut counts = BTreeMap::new();
        for pack in self.tabs.iter().flat_map(|tab| self.world.list_stored_packs(*tab)) {
            *counts.entry(pack).or_default() += 1;
        }
        counts
    }

    /// Replaces every tab for which `is_lost` is true of a stored pack with an empty one.
    fn replace_tabs(&mut self, is_lost: impl Fn(&PackRef) -> bool) {
        let lost: Vec<_> = (self.tabs)
            .extract_if(.., |tab| self.world.list_stored_packs(*tab).iter().any(&is_lost))
            .collect();
        lost.iter().for_each(|tab| self.world.control(*tab, Control::Stop { is_silent: false }));
        self.tabs.extend(self.world.start_tabs(lost.len(), AccessLink::new(50.0, 30.0), 64 << 20));
    }

    /// Checks after collection that tabs and catalog have the packs of the saved revisions and no
    /// others, and that no chunk is in two packs. Returns the number of replicas per pack.
    fn assert_no_orphans(&mut self) -> BTreeSet<usize> {
        self.world.run_for(Duration::from_secs(60));
        let catalog = self.world.get_catalog();
        let roots = catalog.list_revision_roots();
        let (mut expected, mut chunk_packs) = (BTreeSet::new(), BTreeMap::new());
        for revision in roots.iter().map(|root| catalog.get_revision(*root).unwrap()) {
            expected.extend(revision.list_all_packs().copied());
            for (leaf_index, segment) in revision.manifest.get_segments().iter().enumerate() {
                let location = revision.get_location(leaf_index);
                assert_eq!(*chunk_packs.entry(segment.chunk_id).or_insert(location), location);
            }
        }
        assert_eq!(
            iterate_packs(&catalog).map(|live| live.pack).collect::<BTreeSet<_>>(),
            expected
        );
        let counts = self.count_replicas();
        assert_eq!(counts.keys().copied().collect::<BTreeSet<_>>(), expected);
        counts.into_values().collect()
    }

    fn issue_link(&self, issuer: &LinkIssuer, film: &Film) -> Link {
        let select_track = |(track, name): (u16, &&str)| TrackSelection {
            track: TrackIndex(track),
            name: (*name).into(),
            range_indices: None,
        };
        let selections: Vec<_> = (0..).zip(&film.track_names).map(select_track).collect();
        issuer.issue_link(&selections, TicketId(self.client_count.into()), None).unwrap()
    }

    fn wait_for_reader(&mut self, reader: NodeHandle<Reader>) -> ReaderEvent {
        let event = self.world.run_until(TIMEOUT, |world| world.take_events(reader).pop());
        event.expect("the reader answers").1
    }

    fn open_link(&mut self, link: &Link) -> (NodeHandle<Reader>, ReaderEvent) {
        let config = self.create_client_config().to_endpoint_config();
        let create_reader = move |now| Reader::new(config.clone(), now);
        let reader =
            self.world.spawn(AccessLink::new(50.0, 30.0), create_reader, |_, _, event| Some(event));
        self.world.call(reader, |reader, now| reader.open_title(now, link.ticket.clone()));
        (reader, self.wait_for_reader(reader))
    }

    /// Reads and decrypts every chunk of `revision` as a viewer, and compares it with `film`.
    fn assert_readable(&mut self, revision: &Revision, film: &Film) {
        self.assert_content(revision, film, &film.create_source());
    }

    /// `film` names the tracks, and `expected` has their plaintext.
    fn assert_content(&mut self, revision: &Revision, film: &Film, expected: &Source) {
        let header = revision.get_header();
        let link = self.issue_link(&LinkIssuer::for_owner(&self.owner, header.clone()), film);
        let (reader, _) = self.open_link(&link);
        for (track, SourceTrack { segments, .. }) in (0..).map(TrackIndex).zip(&expected.tracks) {
            let positions: Vec<_> =
                (0..segments.len() as u32).map(|index| (track, SegmentIndex(index))).collect();
            self.world.call(reader, |reader, now| {
                reader.read(now, link.get_root(), &positions, ReadMode::Download)
            });
            let event = self.wait_for_reader(reader);
            let ReaderEvent::ReadCompleted { chunks, .. } = event else { panic!("{event:?}") };
            let actual =
                chunks.iter().map(|chunk| link.grant.decrypt_chunk(header, chunk).unwrap());
            let read_plaintext = |&(track, segment): &(_, SegmentIndex)| {
                let mut buffer = vec![0; segments[segment.0 as usize].length as usize];
                expected.reader.read_segment(track, segment, &mut buffer).unwrap();
                buffer
            };
            assert!(actual.eq(positions.iter().map(read_plaintext)), "{track:?}");
        }
    }
}
