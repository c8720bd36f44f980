//! Random sequences of an owner's commands from two devices, compared with a model of the title.

use std::time::Duration;

use blindcast_catalog::CatalogView;
use blindcast_client_core::owner::{
    BaseRevision, CommitState, KnownEpochs, Source, SourceTrack, UploadConfig, UploadError,
    UploadEvent, Uploader,
};
use blindcast_client_core::reader::ReaderEvent;
use blindcast_format::{MerkleRoot, Revision, SegmentIndex, TicketId, TrackIndex, VerifiedHeader};
use blindcast_keys::{Link, LinkIssuer, TrackSelection};
use blindcast_protocol::{
    locate::ReadMode,
    owner::{Request, Response},
};
use blindcast_sim::{AccessLink, ActorId, Control, NodeHandle, WorldConfig};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{Cluster, Film, SEGMENT_COUNT, TITLE, archives::enroll_archive_with};

const STEP_COUNT: usize = 16;

/// Covers the wait for lost packs, and the sending before and after it.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(1200);

#[derive(Clone, Debug)]
enum Command {
    /// Creates the title from the default film, or repairs it.
    Upload,
    Revise(Film),
    Rotate(Film),
    Rename(u8),
    /// Removes every track but the first.
    RemoveTracks,
}

impl Command {
    fn is_edit(&self) -> bool {
        matches!(self, Self::Rename(_) | Self::RemoveTracks)
    }
}

/// A link to one chapter of one track.
#[derive(Clone)]
struct ChapterLink {
    link: Link,
    track: TrackIndex,
    chapter_index: usize,
}

#[derive(Clone)]
struct ExpectedRevision {
    film: Film,
    name: u8,
    /// The command that repairs it, unless it is an edit.
    source: Option<Command>,
    /// Granted when the revision appeared.
    link: Link,
    is_lost: bool,
}

struct Model {
    cluster: Cluster,
    rng: StdRng,
    devices: [KnownEpochs; 2],
    archive: Option<ActorId>,
    revisions: Vec<ExpectedRevision>,
    /// The revisions of the latest deletion.
    deleted: Vec<ExpectedRevision>,
    refused_links: Vec<Link>,
    chapter_links: Vec<ChapterLink>,
}

impl Model {
    fn start(seed: u64) -> Self {
        let mut cluster = Cluster::start_in_world(WorldConfig::new(seed, 3), 4, 256 << 20);
        // Only a cluster with an archive can undelete, and only one without can lose packs.
        let archive =
            seed.is_multiple_of(3).then(|| enroll_archive_with(&mut cluster, [9; 32], 100.0));
        archive.inspect(|archive| cluster.world.control(*archive, Control::Start));
        let (rng, devices) = (StdRng::seed_from_u64(seed), Default::default());
        let (revisions, deleted, refused_links, chapter_links) = Default::default();
        Self { cluster, rng, devices, archive, revisions, deleted, refused_links, chapter_links }
    }

    fn get_revision(&mut self, root: MerkleRoot) -> Revision {
        Revision::clone(&self.cluster.world.get_catalog().get_revision(root).unwrap())
    }

    fn choose_film(&mut self) -> Film {
        Film {
            track_names: [vec!["video"], vec!["video", "audio"]]
                .choose(&mut self.rng)
                .unwrap()
                .clone(),
            changed_segments: Vec::from_iter(
                [None, Some(0), Some(13)].choose(&mut self.rng).unwrap().to_owned(),
            ),
            first_chapter_length: *[10, 10, 12].choose(&mut self.rng).unwrap(),
        }
    }

    /// Returns the content and the name of the revision that `command` would add.
    fn get_content(&self, command: &Command) -> (Film, u8) {
        let latest = self.revisions.last();
        let name = latest.map_or(0, |latest| latest.name);
        match command {
            Command::Upload => (Film::default(), name),
            Command::Revise(film) | Command::Rotate(film) => (film.clone(), name),
            Command::Rename(name) => (latest.unwrap().film.clone(), *name),
            Command::RemoveTracks => {
                (Film { track_names: vec!["video"], ..latest.unwrap().film.clone() }, name)
            }
        }
    }

    fn start_command(&mut self, command: &Command, device: usize) -> NodeHandle<Uploader> {
        let (film, name) = self.get_content(command);
        let mut source = Source { metadata: vec![name], ..film.create_source() };
        let latest = self.revisions.last();
        let base = latest.map(|latest| BaseRevision {
            root: Some(latest.link.get_root()),
            track_names: latest.film.track_names.iter().map(|name| (*name).into()).collect(),
        });
        let mut config = UploadConfig {
            base: Some(base.unwrap_or_default()),
            known_epochs: self.devices[device],
            is_repair: matches!(command, Command::Upload),
            is_revision: !matches!(command, Command::Upload),
            is_rotating_keys: matches!(command, Command::Rotate(_)),
            lease_duration: Duration::from_secs(60),
            ..self.cluster.create_upload_config(&film)
        };
        if command.is_edit() {
            source
                .tracks
                .iter_mut()
                .for_each(|track| *track = SourceTrack::inherit(track.name.clone()));
            config.source_fingerprint.0 = self.rng.random();
        }
        self.cluster.spawn_uploader(source, config, AccessLink::new(20.0, 30.0))
    }

    /// Returns `None` if the command was killed after `timeout`.
    fn run_command(
        &mut self,
        command: &Command,
        timeout: Duration,
    ) -> Option<Result<MerkleRoot, UploadError>> {
        let device = self.rng.random_range(0..2);
        let uploader = self.start_command(command, device);
        let world = &mut self.cluster.world;
        let result = world.run_until(timeout, |world| {
            world.take_events(uploader).into_iter().find_map(|(_, event)| match event {
                UploadEvent::Finished(result) => {
                    Some(result.map(|saved| saved.revision.get_root()))
                }
                _ => None,
            })
        });
        let (known_epochs, state) = world.call(uploader, |uploader, _| {
            (uploader.get_known_epochs(), uploader.get_commit_state())
        });
        world.control(uploader.host, Control::Stop { is_silent: false });
        world.run_for(Duration::from_secs(10));
        self.devices[device] = known_epochs;

        let (roots, count) = (self.cluster.list_roots(), self.revisions.len());
        let is_repair = matches!(command, Command::Upload) && count > 0;
        let may_add = !is_repair && state != CommitState::Uncommitted;
        assert!(
            (count..=count + usize::from(may_add)).contains(&roots.len()),
            "{command:?}: {result:?}"
        );
        let (film, name) = self.get_content(command);
        if let Some(root) = roots.get(count) {
            self.add_revision(*root, command, film.clone(), name);
        }
        if let Some(Ok(root)) = result {
            let index = roots.iter().position(|other| *other == root).expect("the result is saved");
            let saved = &mut self.revisions[index];
            assert_eq!(format!("{:?}", saved.film), format!("{film:?}"));
            assert!(is_repair || (index + 1, saved.name) == (roots.len(), name), "{command:?}");
            assert!(!matches!(command, Command::Rotate(_)) || index == count);
            saved.is_lost = false;
        }
        result
    }

    fn add_revision(&mut self, root: MerkleRoot, command: &Command, film: Film, name: u8) {
        let header = self.get_revision(root).get_header().clone();
        let is_recut = (self.revisions.last())
            .is_none_or(|latest| latest.film.first_chapter_length != film.first_chapter_length);
        if is_recut || matches!(command, Command::Rotate(_)) {
            for link in self.revisions.iter().map(|saved| &saved.link).chain(&self.refused_links) {
                assert!(link.grant.decrypt_metadata(&header).is_err(), "{command:?} reused a key");
            }
        }
        let source = (!command.is_edit()).then(|| Command::Revise(film.clone()));
        let link = self.grant_link(header, &film);
        self.revisions.push(ExpectedRevision { film, name, source, link, is_lost: true });
    }

    fn grant_link(&self, header: VerifiedHeader, film: &Film) -> Link {
        self.cluster.issue_link(&LinkIssuer::for_owner(&self.cluster.owner, header), film)
    }

    fn grant_chapter(&mut self) {
        let latest = self.revisions.last().unwrap().clone();
        let header = self.get_revision(latest.link.get_root()).get_header().clone();
        let [track_index, chapter_index] =
            [latest.film.track_names.len(), 2].map(|count| self.rng.random_range(0..count));
        let (track, name) =
            (TrackIndex(track_index as u16), latest.film.track_names[track_index].into());
        let selection = TrackSelection { track, name, range_indices: Some([chapter_index].into()) };
        let issuer = LinkIssuer::for_owner(&self.cluster.owner, header);
        let link = issuer.issue_link(&[selection], TicketId(self.rng.random()), None).unwrap();
        self.chapter_links.push(ChapterLink { link, track, chapter_index });
    }

    /// Reads both sides of the chapter boundary in each track. The link must read its own chapter
    /// as it was granted, and nothing else.
    fn check_chapter_link(&mut self, ChapterLink { link, track, chapter_index }: &ChapterLink) {
        let mut revisions = self.revisions.iter();
        let saved =
            revisions.find(|saved| saved.link.get_root() == link.get_root()).unwrap().clone();
        let (reader, event) = self.cluster.open_link(link);
        let ReaderEvent::TitleOpened { header } = event else { panic!("{event:?}") };
        let boundary = saved.film.first_chapter_length;
        for other_track in (0..saved.film.track_names.len() as u16).map(TrackIndex) {
            for segment in [0, boundary - 1, boundary, 13, SEGMENT_COUNT - 1].map(SegmentIndex) {
                let is_granted =
                    (other_track, usize::from(segment.0 >= boundary)) == (*track, *chapter_index);
                assert_eq!(link.grant.allows(other_track, segment), is_granted);
                if is_granted && saved.is_lost {
                    continue;
                }
                self.cluster.world.call(reader, |reader, now| {
                    reader.read(now, link.get_root(), &[(other_track, segment)], ReadMode::Download)
                });
                match self.cluster.wait_for_reader(reader) {
                    ReaderEvent::ReadCompleted { chunks, .. } if is_granted => {
                        let actual = link.grant.decrypt_chunk(&header, &chunks[0]).unwrap();
                        assert!(actual == saved.film.create_plaintext(*track, segment));
                    }
                    ReaderEvent::ReadFailed { .. } if !is_granted => {}
                    event => panic!("{other_track:?}, {segment:?}: {event:?}"),
                }
            }
        }
    }

    /// Loses all packs, or the replicas of one and whatever else only their tabs have.
    fn lose_packs(&mut self) {
        let packs = Vec::from_iter(self.cluster.count_replicas().into_keys());
        match packs.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.5)) {
            Some(lost) => {
                self.cluster.replace_tabs(|pack| pack == lost);
                self.cluster.world.run_for(Duration::from_secs(20));
            }
            None => self.cluster.lose_all_packs(),
        }
        self.revisions.iter_mut().for_each(|saved| saved.is_lost |= self.archive.is_none());
    }

    /// Repeats the command of a revision, which must then be readable, as must its edits.
    fn repair_revision(&mut self, index: usize) {
        let Some(command) = self.revisions[index].source.clone() else { return };
        let command = if index == 0 { Command::Upload } else { command };
        let result = self.run_command(&command, COMMAND_TIMEOUT).expect("the repair ends");
        assert!(
            matches!(
                result,
                Ok(_) | Err(UploadError::OnlyRepaired { .. } | UploadError::Unrestored { .. })
            ),
            "{result:?}"
        );
        let rename_count =
            self.revisions[index + 1..].iter().take_while(|later| later.source.is_none()).count();
        self.revisions[index..=index + rename_count]
            .iter_mut()
            .for_each(|saved| saved.is_lost = false);
    }

    fn delete_title(&mut self) {
        self.cluster.delete_title();
        self.deleted = std::mem::take(&mut self.revisions);
        self.refused_links.extend(self.deleted.iter().map(|saved| saved.link.clone()));
        self.refused_links.extend(self.chapter_links.drain(..).map(|granted| granted.link));
    }

    fn undelete_title(&mut self) {
        let key = self.cluster.owner.derive_signing_key();
        let Ok(Response::DeletedTitles(titles)) =
            self.cluster.send_request(&key, Request::ListDeletedTitles)
        else {
            panic!("the deleted titles are not listed");
        };
        let summary = titles.into_iter().max_by_key(|summary| summary.deleted).unwrap();
        let (mut parent, mut headers) = (summary.parent, Vec::new());
        let root = self.deleted.last().unwrap().link.get_root();
        for (header, saved) in summary.headers.iter().zip(std::mem::take(&mut self.deleted)) {
            let mut header = header.get_unverified().clone();
            header.description.parent = parent;
            let header = VerifiedHeader::verify_signature(key.sign(header)).unwrap();
            parent = Some(header.get_root());
            headers.push(header.get_signed().clone());
            self.revisions
                .push(ExpectedRevision { link: self.grant_link(header, &saved.film), ..saved });
        }
        let title_version =
            self.cluster.world.get_catalog().get_title_version(key.get_public_key(), TITLE);
        let request = Request::Undelete { title: TITLE, root, title_version, headers };
        self.cluster.send_request(&key, request).unwrap();
        self.cluster.world.run_for(Duration::from_secs(30));
    }

    fn take_step(&mut self) {
        let choice = self.rng.random_range(0..13);
        let command = match choice {
            _ if self.revisions.is_empty() => {
                if choice < 8 && self.archive.is_some() && !self.deleted.is_empty() {
                    return self.undelete_title();
                }
                Command::Upload
            }
            0 => return self.delete_title(),
            1 | 2 => {
                self.lose_packs();
                let index = self.rng.random_range(0..self.revisions.len());
                return self.repair_revision(index);
            }
            3 => {
                let index = self.rng.random_range(0..self.revisions.len());
                return self.repair_revision(index);
            }
            4 => Command::Rotate(self.choose_film()),
            5 | 6 => Command::Rename(self.rng.random()),
            7 => Command::RemoveTracks,
            8 | 9 => return self.grant_chapter(),
            _ => Command::Revise(self.choose_film()),
        };
        if self.rng.random_bool(0.3) {
            let timeout = Duration::from_millis(self.rng.random_range(0..3000));
            self.run_command(&command, timeout);
            return;
        }
        let has_loss = self.revisions.iter().any(|saved| saved.is_lost);
        let result = self.run_command(&command, COMMAND_TIMEOUT).expect("the command ends");
        assert!(has_loss || result.is_ok(), "{command:?}: {result:?}");
    }

    /// Checks the roots and names, and reads one revision, one chapter link and one deleted link.
    fn check_title(&mut self) {
        let roots: Vec<_> = self.revisions.iter().map(|saved| saved.link.get_root()).collect();
        assert_eq!(self.cluster.list_roots(), roots);
        for saved in self.revisions.clone() {
            let revision = self.get_revision(saved.link.get_root());
            assert_eq!(
                saved.link.grant.decrypt_metadata(revision.get_header()).unwrap(),
                [saved.name]
            );
            assert_eq!(revision.get_header().get_tracks().len(), saved.film.track_names.len());
            // A track's name is an input of its key.
            for track in (0..saved.film.track_names.len() as u16).map(TrackIndex) {
                saved.link.grant.decrypt_initialization(revision.get_header(), track).unwrap();
            }
        }
        if let Some(granted) = self.chapter_links.choose(&mut self.rng).cloned() {
            self.check_chapter_link(&granted);
        }
        if let Some(link) = self.refused_links.choose(&mut self.rng) {
            assert!(!self.cluster.is_delivered(link));
        }
        let intact: Vec<_> =
            self.revisions.iter().filter(|saved| !saved.is_lost).cloned().collect();
        if let Some(saved) = intact.choose(&mut self.rng) {
            let revision = self.get_revision(saved.link.get_root());
            self.cluster.assert_readable(&revision, &saved.film);
        }
    }
}

#[test]
fn commands_change_only_what_they_name() {
    let seed_count = std::env::var("SEED_COUNT").map_or(9, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut model = Model::start(seed);
        for _ in 0..STEP_COUNT {
            model.take_step();
            model.check_title();
        }
    }
}
