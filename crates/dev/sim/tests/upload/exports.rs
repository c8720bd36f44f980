//! Random sequences of a film's exports, options, edits and repairs, compared with a model of
//! its sound, subtitles and chapter title.

use std::{
    collections::BTreeSet,
    io,
    sync::{Arc, Mutex},
};

use blindcast_authoring::{
    history::{FilmChanges, FilmFile, TitleHistory, create_film_matcher},
    revision::merge_tracks,
    source::{PackagedTracks, SegmentedTrack, create_source},
    summary::read_saved_metadata,
};
use blindcast_catalog::CatalogView;
use blindcast_client_core::owner::{
    BaseRevision, Source, SourceRequest, UploadConfig, UploadError,
};
use blindcast_format::{Revision, SegmentIndex, TrackIndex};
use blindcast_sim::AccessLink;
use blindcast_title::{Chapter, FilmOrigin, Metadata, Track, TrackKind};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{Cluster, Film, TITLE};

const SUBTITLES: &str = "subtitle:en";

/// The version of each part of a film.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Content {
    cut: u8,
    sound: u8,
    subtitles: Option<u8>,
    title: u8,
}

const FIRST: Content = Content { cut: 0, sound: 0, subtitles: Some(0), title: 0 };
/// Random sequences use the exports before this one, which has no subtitles.
const UNSUBTITLED_INDEX: usize = 5;
const EXPORTS: [Content; 6] = [
    FIRST,
    Content { sound: 1, ..FIRST },
    Content { subtitles: Some(1), ..FIRST },
    Content { title: 1, ..FIRST },
    Content { cut: 1, subtitles: Some(2), ..FIRST },
    Content { sound: 2, subtitles: None, ..FIRST },
];

struct Package(Content, Metadata);

impl Content {
    fn package_tracks(self) -> Package {
        let (codec, peak_bit_s) = (String::new(), 1);
        let tracks = [
            ("video", TrackKind::Video { codec: codec.clone(), peak_bit_s, width: 2, height: 2 }),
            ("audio", TrackKind::Audio { codec, peak_bit_s, channel_count: 2 }),
        ];
        let tracks = (tracks
            .into_iter()
            .chain(self.subtitles.map(|_| (SUBTITLES, TrackKind::Subtitle))))
        .map(|(name, kind)| Track { name: name.into(), label: name.into(), language: None, kind });
        let metadata = Metadata {
            name: String::new(),
            packaging_version: 3,
            timeline: vec![2000; 3 + usize::from(self.cut)].into(),
            chapters: vec![Chapter {
                title: self.title.to_string(),
                first_segment: SegmentIndex(0),
            }],
            tracks: tracks.collect(),
            origin: None,
            chapter_sources: Vec::new(),
        };
        Package(self, metadata)
    }
}

impl PackagedTracks for Package {
    fn get_metadata(&self) -> &Metadata {
        &self.1
    }

    fn get_table(&self, _: TrackIndex) -> Option<&SegmentedTrack> {
        None
    }

    fn get_segment_length(&self, _: TrackIndex, _: SegmentIndex) -> usize {
        1
    }

    fn read_segment(&self, track: TrackIndex, _: SegmentIndex) -> io::Result<Vec<u8>> {
        Ok(vec![match self.1.get_track(track).unwrap().kind {
            TrackKind::Video { .. } => self.0.cut,
            TrackKind::Audio { .. } => self.0.sound,
            _ => self.0.subtitles.unwrap(),
        }])
    }
}

/// `upload --revision-of`, or the first upload.
#[derive(Clone, Copy, Debug, Default)]
struct Upload {
    export_index: usize,
    /// The subtitles that an option sets or removes.
    subtitles: Option<Option<u8>>,
    is_rotating_keys: bool,
    /// Leaves out the export's subtitles, and records only that it has some.
    is_from_studio: bool,
}

/// The values of a property that the owner has replaced since an export last changed it.
#[derive(Clone, Default)]
struct ReplacedValues<T>(BTreeSet<T>);

impl<T: Copy + Ord> ReplacedValues<T> {
    fn apply_edit(&mut self, current: T, edited: T) -> T {
        self.0.extend((current != edited).then_some(current));
        edited
    }

    fn apply_export(&mut self, current: T, exported: T) -> T {
        if exported == current || self.0.contains(&exported) {
            return current;
        }
        self.0.clear();
        exported
    }
}

struct Model {
    cluster: Cluster,
    /// Each revision's content and export index.
    revisions: Vec<(Content, usize)>,
    replaced_titles: ReplacedValues<u8>,
    replaced_subtitles: ReplacedValues<Option<u8>>,
    /// Saves revisions without an origin, as 0.2.0 did.
    is_legacy: bool,
    /// The notes of the latest merge of an export.
    notes: Arc<Mutex<Vec<String>>>,
}

impl Model {
    fn start(is_legacy: bool) -> Self {
        Self::start_with(is_legacy, Upload::default())
    }

    fn start_with(is_legacy: bool, first: Upload) -> Self {
        let (revisions, replaced_titles, replaced_subtitles, notes) = Default::default();
        let cluster = Cluster::start(3);
        let mut model =
            Self { cluster, revisions, replaced_titles, replaced_subtitles, is_legacy, notes };
        model.run_upload(first, false).unwrap();
        let subtitles =
            first.subtitles.unwrap_or(FIRST.subtitles).filter(|_| !first.is_from_studio);
        model.revisions.push((Content { subtitles, ..FIRST }, 0));
        model
    }

    fn list_saved_revisions(&mut self) -> Vec<Arc<Revision>> {
        let (roots, catalog) = (self.cluster.list_roots(), self.cluster.world.get_catalog());
        roots.into_iter().map(|root| catalog.get_revision(root).unwrap()).collect()
    }

    fn read_metadata(&self, revision: &Revision) -> Metadata {
        read_saved_metadata(&self.cluster.owner, revision.get_header()).unwrap()
    }

    fn identify_file(&self, upload: Upload) -> FilmFile {
        let [plain_fingerprint, source_fingerprint] = [None, upload.subtitles].map(|option| {
            let input = format!("{} {option:?}", upload.export_index);
            self.cluster.owner.compute_fingerprint(TITLE, input.as_bytes())
        });
        FilmFile { plain_fingerprint, source_fingerprint, is_first: upload.export_index == 0 }
    }

    fn run_uploader(
        &mut self,
        mut config: UploadConfig,
        create_source: impl Fn(SourceRequest) -> Source + Send + 'static,
    ) -> Result<(), UploadError> {
        config.base = self.list_saved_revisions().last().map(|latest| BaseRevision {
            root: Some(latest.get_root()),
            track_names: self
                .read_metadata(latest)
                .tracks
                .into_iter()
                .map(|track| track.name)
                .collect(),
        });
        let uploader =
            self.cluster.spawn_uploader_with(create_source, config, AccessLink::new(20.0, 30.0));
        self.cluster.finish_upload(uploader).result.map(drop)
    }

    fn run_upload(&mut self, upload: Upload, is_revision: bool) -> Result<(), UploadError> {
        let (file, owner, is_legacy) =
            (self.identify_file(upload), self.cluster.owner.clone(), self.is_legacy);
        let config = UploadConfig {
            source_fingerprint: file.source_fingerprint,
            film_matcher: Some(create_film_matcher(&owner, file.plain_fingerprint)),
            is_revision,
            is_repair: !is_revision,
            is_rotating_keys: upload.is_rotating_keys,
            ..self.cluster.create_upload_config(&Film::default())
        };
        let (export, added) = (EXPORTS[upload.export_index], upload.subtitles.flatten());
        let subtitles = added.or(export.subtitles).filter(|_| !upload.is_from_studio);
        let mut film = Content { subtitles, ..export }.package_tracks();
        // The packager records the video file's subtitle streams, even those that an option replaces.
        let name =
            if upload.is_from_studio { FilmOrigin::UNKNOWN_SUBTITLE_STREAM } else { SUBTITLES };
        let subtitle_streams = export.subtitles.iter().map(|_| name.to_owned()).collect();
        film.1.origin = Some(FilmOrigin { subtitle_streams, ..FilmOrigin::default() });
        let film = Arc::new(film);
        let [named_tracks, removed_tracks] = [added.is_some(), upload.subtitles == Some(None)]
            .map(|is_listed| Vec::from_iter(is_listed.then(|| SUBTITLES.to_owned())));
        let changes =
            FilmChanges { file, named_tracks, removed_tracks, is_replacement: is_revision };
        self.notes.lock().unwrap().clear();
        let latest_notes = self.notes.clone();
        self.run_uploader(config, move |request| {
            if let Some(healed) = request.healed {
                let saved = read_saved_metadata(&owner, healed.get_header()).unwrap();
                return create_source(&saved, Some(film.clone())).unwrap();
            }
            let history = TitleHistory::open(&owner, &request.revisions).unwrap();
            let (source, notes) =
                history.merge_film(film.clone(), &changes, |_, _| unreachable!()).unwrap();
            *latest_notes.lock().unwrap() = notes;
            let mut metadata = Metadata::decode(&source.metadata).unwrap();
            metadata.origin.take_if(|_| is_legacy);
            metadata.chapter_sources.retain(|_| !is_legacy);
            Source { metadata: metadata.encode(), ..source }
        })
    }

    fn upload_export(&mut self, upload: Upload) {
        let (export, (latest, latest_index)) =
            (EXPORTS[upload.export_index], *self.revisions.last().unwrap());
        let offered = if latest_index == upload.export_index { latest } else { export };
        let mut replaced = self.replaced_subtitles.clone();
        let is_recut = export.cut != latest.cut;
        let subtitles = match upload.subtitles {
            Some(edited) => {
                // No revision shows this export's own subtitles, so any export may have them.
                let is_new_export = latest_index != upload.export_index || upload.is_rotating_keys;
                if is_new_export && edited != latest.subtitles {
                    replaced.0.extend(EXPORTS.map(|export| export.subtitles));
                }
                replaced.apply_edit(latest.subtitles, edited)
            }
            None if latest.subtitles.is_none() || (is_recut && !replaced.0.is_empty()) => {
                latest.subtitles
            }
            None => replaced.apply_export(latest.subtitles, offered.subtitles),
        };
        let result = self.run_upload(upload, true);
        let is_inherited =
            upload.subtitles.is_none() && subtitles.is_some() && subtitles != export.subtitles;
        if is_inherited && (is_recut || upload.is_rotating_keys) {
            return assert!(matches!(result, Err(UploadError::RetiredTracks(_))), "{result:?}");
        }
        result.unwrap();
        if upload.subtitles.is_none() && subtitles != export.subtitles {
            let notes = self.notes.lock().unwrap();
            assert!(
                notes.iter().any(|note| note.starts_with("subtitle:en: left out")),
                "{notes:?}"
            );
        }
        self.replaced_subtitles = replaced;
        let title = self.replaced_titles.apply_export(latest.title, offered.title);
        self.record_latest(Content { subtitles, title, ..export }, upload.export_index);
    }

    fn edit_title(&mut self, title: Option<u8>, subtitles: Option<Option<u8>>) {
        let (mut content, export_index) = *self.revisions.last().unwrap();
        content.title =
            self.replaced_titles.apply_edit(content.title, title.unwrap_or(content.title));
        content.subtitles = self
            .replaced_subtitles
            .apply_edit(content.subtitles, subtitles.unwrap_or(content.subtitles));
        let (latest, mut added) =
            (self.list_saved_revisions().pop().unwrap(), content.package_tracks());
        added.1.tracks.retain(|track| track.is_subtitle() && subtitles.is_some());
        let mut metadata =
            Metadata { chapters: added.1.chapters.clone(), ..self.read_metadata(&latest) };
        metadata.tracks.retain(|track| !track.is_subtitle() || content.subtitles.is_some());
        metadata.tracks = merge_tracks(metadata.tracks, &added.1.tracks, &[]).unwrap();
        let source = create_source(&metadata, Some(Arc::new(added))).unwrap();
        let mut config = self.cluster.create_upload_config(&Film::default());
        config.source_fingerprint.0[0] = self.revisions.len() as u8;
        self.run_uploader(config, move |_| source.clone()).unwrap();
        self.record_latest(content, export_index);
    }

    fn record_latest(&mut self, content: Content, export_index: usize) {
        self.revisions.resize(self.cluster.list_roots().len(), (content, export_index));
        assert_eq!(self.revisions.last(), Some(&(content, export_index)));
        self.check_revision(self.revisions.len() - 1);
    }

    fn check_revision(&mut self, index: usize) {
        let (saved, film) =
            (self.list_saved_revisions().remove(index), self.revisions[index].0.package_tracks());
        let actual =
            Metadata { origin: None, chapter_sources: Vec::new(), ..self.read_metadata(&saved) };
        assert_eq!(actual, film.1);
        let track_names = ["video", "audio", SUBTITLES][..actual.tracks.len()].into();
        let expected = create_source(&actual, Some(Arc::new(film))).unwrap();
        self.cluster.assert_content(&saved, &Film { track_names, ..Film::default() }, &expected);
    }

    /// The first file adds no revision, and restores its own unless their subtitles are another's.
    fn repair_total_loss(&mut self) {
        self.cluster.lose_all_packs();
        self.cluster.may_relocate = true;
        let result = self.run_upload(Upload::default(), false);
        assert_eq!(self.cluster.list_roots().len(), self.revisions.len());
        let mut expected_numbers = Vec::new();
        for (index, (content, export_index)) in self.revisions.clone().into_iter().enumerate() {
            match (export_index, content.subtitles) {
                (0, None | Some(0)) => self.check_revision(index),
                (0, _) => expected_numbers.push(index + 1),
                _ => {}
            }
        }
        let lost_tracks = match result {
            Err(UploadError::Unrestored { lost_tracks, .. }) => lost_tracks,
            result => result.map(|()| Vec::new()).unwrap(),
        };
        assert_eq!(
            Vec::from_iter(lost_tracks.iter().map(|lost| lost.revision_number)),
            expected_numbers
        );
    }
}

#[test]
fn exports_replace_each_other_and_undo_no_edit() {
    let seed_count = std::env::var("SEED_COUNT").map_or(20, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        let (mut rng, mut model) = (StdRng::seed_from_u64(seed), Model::start(false));
        for version in 10..22 {
            let subtitles =
                [Some(Some(version)), Some(Some(version)), Some(None)][rng.random_range(0..3)];
            let upload = Upload {
                export_index: rng.random_range(0..=UNSUBTITLED_INDEX) % UNSUBTITLED_INDEX,
                subtitles: subtitles.filter(|_| rng.random_bool(0.25)),
                is_rotating_keys: rng.random_bool(0.2),
                is_from_studio: false,
            };
            let choice = rng.random_range(0..7);
            println!("seed {seed}, choice {choice}: {subtitles:?}, {upload:?}");
            match choice {
                0 => model.edit_title(Some(version), None),
                1 => model.edit_title(None, subtitles),
                _ => model.upload_export(upload),
            }
        }
        model.repair_total_loss();
    }
}

#[test]
fn revision_without_an_origin_is_an_edit_unless_its_sound_differs() {
    let mut model = Model::start(true);
    model.edit_title(Some(10), Some(Some(10)));
    model.upload_export(Upload { export_index: 1, ..Upload::default() });
    let (saved, file) = (model.list_saved_revisions(), model.identify_file(Upload::default()));
    let actual = [2, 3].map(|count| {
        TitleHistory::open(&model.cluster.owner, &saved[..count]).unwrap().is_latest_from_file(file)
    });
    assert_eq!(actual, [true, false]);
}

#[test]
fn repair_covers_a_rotation_with_options_and_without_an_origin() {
    let mut model = Model::start(true);
    model.upload_export(Upload {
        subtitles: Some(None),
        is_rotating_keys: true,
        ..Upload::default()
    });
    model.repair_total_loss();
}

#[test]
fn export_keeps_what_the_first_upload_s_options_changed() {
    for subtitles in [None, Some(10)] {
        let mut model =
            Model::start_with(false, Upload { subtitles: Some(subtitles), ..Upload::default() });
        model.run_upload(Upload { export_index: 1, ..Upload::default() }, true).unwrap();
        model.record_latest(Content { subtitles, ..EXPORTS[1] }, 1);
    }
}

#[test]
fn export_keeps_a_file_that_may_replace_a_stream_that_studio_left_out() {
    for export_index in [Some(UNSUBTITLED_INDEX), Some(0), None] {
        let mut model =
            Model::start_with(false, Upload { is_from_studio: true, ..Upload::default() });
        let subtitles = Some(Some(10));
        match export_index {
            Some(export_index) => {
                model.upload_export(Upload { export_index, subtitles, ..Upload::default() });
            }
            None => model.edit_title(None, subtitles),
        }
        model.run_upload(Upload { export_index: 1, ..Upload::default() }, true).unwrap();
        model.record_latest(Content { subtitles: Some(10), ..EXPORTS[1] }, 1);
    }
}

#[test]
fn exports_add_and_replace_a_stream_that_studio_left_out() {
    let mut model = Model::start_with(false, Upload { is_from_studio: true, ..Upload::default() });
    for export_index in [1, 2] {
        model.run_upload(Upload { export_index, ..Upload::default() }, true).unwrap();
        model.record_latest(EXPORTS[export_index], export_index);
    }
}

#[test]
fn removal_with_an_export_that_lacks_the_track_counts_if_an_earlier_export_had_it() {
    let removal =
        Upload { export_index: UNSUBTITLED_INDEX, subtitles: Some(None), ..Upload::default() };
    let mut model = Model::start(false);
    for _ in 0..2 {
        model.upload_export(removal);
    }
    assert_eq!(model.revisions.len(), 2);
    model.upload_export(Upload { export_index: 1, ..Upload::default() });
    assert_eq!(model.revisions[2].0.subtitles, None);
}

#[test]
fn repair_that_restores_nothing_does_not_make_a_superseded_export_the_latest() {
    let mut model = Model::start(false);
    model.edit_title(None, Some(Some(10)));
    let superseded = Upload { export_index: 1, ..Upload::default() };
    model.upload_export(superseded);
    model.upload_export(Upload { export_index: 3, subtitles: Some(Some(11)), ..Upload::default() });
    model.cluster.lose_all_packs();
    model.cluster.may_relocate = true;
    let roots = model.cluster.list_roots();
    // The first run restores everything but the inherited subtitles.
    for _ in 0..2 {
        let result = model.run_upload(superseded, true);
        assert!(matches!(result, Err(UploadError::Unrestored { .. })), "{result:?}");
    }
    assert_eq!(model.cluster.list_roots(), roots);
}

#[test]
fn repair_moves_a_track_also_in_the_exports_that_inherit_it() {
    let first = Upload { subtitles: Some(Some(10)), ..Upload::default() };
    let second = Upload { export_index: 1, ..Upload::default() };
    let mut model = Model::start_with(false, first);
    model.run_upload(second, true).unwrap();
    model.record_latest(Content { subtitles: Some(10), ..EXPORTS[1] }, 1);
    model.cluster.lose_all_packs();
    model.cluster.may_relocate = true;
    let result = model.run_upload(Upload::default(), false);
    assert!(matches!(result, Err(UploadError::Unrestored { .. })), "{result:?}");
    model.run_upload(first, false).unwrap();
    model.run_upload(second, true).unwrap();
    assert_eq!(model.cluster.list_roots().len(), 2);
    (0..2).for_each(|index| model.check_revision(index));
}

#[test]
fn revision_without_an_origin_that_adds_a_rendition_is_from_the_same_file() {
    let mut model = Model::start(true);
    let mut added = FIRST.package_tracks();
    added.1.tracks.truncate(1);
    added.1.tracks[0].name = "video:480p".into();
    let tracks = merge_tracks(FIRST.package_tracks().1.tracks, &added.1.tracks, &[]).unwrap();
    let metadata = Metadata { tracks, ..added.1.clone() };
    let source = create_source(&metadata, Some(Arc::new(added))).unwrap();
    let config = model.cluster.create_upload_config(&Film::default());
    model.run_uploader(config, move |_| source.clone()).unwrap();
    let (saved, file) = (model.list_saved_revisions(), model.identify_file(Upload::default()));
    assert_eq!(saved.len(), 2);
    assert!(TitleHistory::open(&model.cluster.owner, &saved).unwrap().is_latest_from_file(file));
}
