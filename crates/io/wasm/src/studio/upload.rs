//! One attempt to save a revision: an [`Uploader`] on the browser driver, with its jobs run inline.

use std::{cell::RefCell, future::poll_fn, rc::Rc, sync::Arc, time::Duration};

use anyhow::{Context, anyhow, bail, ensure};
use blindcast_authoring::{
    history::{FilmChanges, FilmFile, TitleHistory, create_film_matcher},
    identity::UploadInputs,
    outcome::{describe_lost_tracks, explain_failure, list_lost_names},
    revision::{merge_tracks, open_latest},
    source::{PackagedTracks, create_raw_source, create_source},
    summary::read_saved_metadata,
    tracks::{TrackMapping, rename_added_tracks},
};
use blindcast_client_core::owner::{
    BaseRevision, OwnerClientConfig, SavedUpload, Source, SourceRequest, UploadConfig, UploadEvent,
    UploadProgress, Uploader,
};
use blindcast_format::{Fingerprint, TitleId};
use blindcast_packaging::{PACKAGING_VERSION, plan::Plan};
use blindcast_protocol::owner::RequestError;
use blindcast_title::Metadata;
use futures_channel::mpsc;
use futures_util::StreamExt;
use serde::{Deserialize, Serialize};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use super::{
    environment::{RandomAccessFile, WritableFile},
    error::StudioResult,
    input::InputFile,
    pack_spool::PackSpool,
    session::{Studio, accept_missing_title},
    tracks::TrackSet,
    views::identify_export,
};
use crate::{
    driver::Driver,
    host::{Host, generate_random_bytes},
};

/// An edit changes only what it names.
#[derive(Default, Deserialize, Tsify)]
#[serde(default)]
pub struct TitleEdit {
    name: Option<String>,
    /// Of the revision whose chapter indices and track names the edit uses.
    export_id: Option<Vec<u8>>,
    /// By chapter index.
    chapter_titles: Vec<(usize, String)>,
    /// By track name.
    track_labels: Vec<(String, String)>,
    removed_tracks: Vec<String>,
}

#[derive(Serialize, Tsify)]
pub struct UploadProgressView {
    #[tsify(
        type = r#""Preparing" | "Hashing" | "Sending" | "Confirming" | "AwaitingReturn" | "Archiving""#
    )]
    stage: String,
    completed_bytes: u64,
    total_bytes: u64,
}

/// What an upload is to do with its title.
#[derive(Clone, Copy, PartialEq)]
enum Goal {
    /// Creates the title of the file with this fingerprint, or else repairs it.
    SaveFile(Fingerprint),
    /// Adds a revision with what that file yields, because it cannot repair the latest one.
    ReplaceFile(Fingerprint),
    Edit,
}

/// Answers each of the uploader's requests for a source.
enum SourceFile {
    Film(Arc<TrackSet>),
    Raw(InputFile, Box<Metadata>),
}

#[wasm_bindgen]
pub struct Upload {
    studio: Studio,
    title_id: TitleId,
    goal: Goal,
    latest: Option<Metadata>,
    file: RefCell<Option<SourceFile>>,
    notes: RefCell<Vec<String>>,
    driver: Rc<Driver<Uploader>>,
    events: RefCell<mpsc::UnboundedReceiver<UploadEvent>>,
}

#[wasm_bindgen]
impl Upload {
    /// If `file` is a title already, the upload confirms or heals its revisions: encoders differ,
    /// so the first encoding that was committed wins, unless `is_new_version`.
    #[wasm_bindgen(js_name = startFile)]
    pub async fn start_file(
        studio: &Studio,
        host: Host,
        packs: WritableFile,
        file: &InputFile,
        is_new_version: bool,
    ) -> StudioResult<Upload> {
        let (digest, title_id) = (file.content.digest, file.content.digest.to_title_id());
        let inputs =
            UploadInputs { owner: &studio.owner, title_id, digest, track_digests: Vec::new() };
        let create_goal = if is_new_version { Goal::ReplaceFile } else { Goal::SaveFile };
        let goal = create_goal(inputs.compute_source_fingerprint("", &[]));
        Self::start(studio, host, packs, title_id, goal).await
    }

    #[wasm_bindgen(js_name = startEdit)]
    pub async fn start_edit(
        studio: &Studio,
        host: Host,
        packs: WritableFile,
        title_id: &str,
    ) -> StudioResult<Upload> {
        Self::start(studio, host, packs, title_id.parse()?, Goal::Edit).await
    }

    /// Returns true once the revision is saved, or false if a source must be set first.
    #[wasm_bindgen(js_name = runJobs)]
    pub async fn run_jobs(&self) -> StudioResult<bool> {
        loop {
            let event = poll_fn(|context| self.events.borrow_mut().poll_next_unpin(context)).await;
            match event.expect("the driver owns the sender") {
                // An edit sets its source in advance.
                UploadEvent::SourceRequired if self.goal == Goal::Edit => {}
                UploadEvent::SourceRequired if self.file.borrow().is_none() => return Ok(false),
                UploadEvent::SourceRequired => self.answer_source_request()?,
                UploadEvent::Job(job) => {
                    // Network events run between jobs.
                    self.studio.environment.sleep(Duration::ZERO).await;
                    let result = job.run();
                    self.driver.call(|uploader, now| uploader.complete_job(now, result));
                }
                UploadEvent::PackAcknowledged { .. } => {}
                UploadEvent::Finished(result) => {
                    let epochs = self.driver.call(|uploader, _| uploader.get_known_epochs());
                    self.studio
                        .update_title_state(self.title_id, |state| state.epochs = epochs)
                        .await?;
                    self.record_result(
                        &result.map_err(|error| self.explain_failure(error.into()))?,
                    );
                    return Ok(true);
                }
            }
        }
    }

    /// Returns what the owner should know about the saved revision.
    #[wasm_bindgen(js_name = listNotes)]
    pub fn list_notes(&self) -> Vec<String> {
        self.notes.borrow().clone()
    }

    #[wasm_bindgen(js_name = getProgress)]
    pub fn get_progress(&self) -> StudioResult<Ts<UploadProgressView>> {
        let UploadProgress { stage, completed_bytes, total_bytes } =
            self.driver.call(|uploader, _| uploader.get_progress());
        Ok(UploadProgressView { stage: format!("{stage:?}"), completed_bytes, total_bytes }
            .into_ts()?)
    }

    /// Fails if a new film of at least `length` bytes exceeds the quota. A saved one may share its chunks.
    #[wasm_bindgen(js_name = checkQuota)]
    pub fn check_quota(&self, length: f64) -> StudioResult {
        if self.latest.is_some() {
            return Ok(());
        }
        let result = self.driver.call(|uploader, _| uploader.check_quota(length as u64));
        Ok(result.map_err(|error| self.explain_failure(error.into()))?)
    }

    /// A repair needs the rules that packaged the latest revision.
    #[wasm_bindgen(js_name = getPackagingVersion)]
    pub fn get_packaging_version(&self) -> u32 {
        match (self.goal, &self.latest) {
            (Goal::SaveFile(_), Some(latest)) => latest.packaging_version.min(PACKAGING_VERSION),
            _ => PACKAGING_VERSION,
        }
    }

    #[wasm_bindgen(js_name = setFilm)]
    pub fn set_film(&self, mut film: TrackSet) -> StudioResult {
        if let Some(latest) = &self.latest {
            film.metadata.name.clone_from(&latest.name);
        }
        self.file.replace(Some(SourceFile::Film(film.into())));
        Ok(self.answer_source_request()?)
    }

    #[wasm_bindgen(js_name = setRawFile)]
    pub fn set_raw_file(&self, file: &InputFile, name: String, label: String) -> StudioResult {
        let mut metadata = Metadata::describe_raw_file(name, file.content.length);
        metadata.tracks[0].label = label;
        self.file.replace(Some(SourceFile::Raw(file.clone(), metadata.into())));
        Ok(self.answer_source_request()?)
    }

    /// Returns an empty set with the latest revision's segments, for the tracks that an edit adds.
    #[wasm_bindgen(js_name = createTrackSet)]
    pub fn create_track_set(&self, spool: RandomAccessFile) -> StudioResult<TrackSet> {
        let latest = self.get_latest()?;
        Ok(TrackSet::new(latest.clone(), Plan::from_metadata(latest), spool))
    }

    #[wasm_bindgen(js_name = setEdit)]
    pub fn set_edit(&self, edit: Ts<TitleEdit>, mut added: TrackSet) -> StudioResult {
        let TitleEdit { name, export_id, chapter_titles, track_labels, removed_tracks } =
            edit.to_rust()?;
        let mut metadata = self.get_latest()?.clone();
        if export_id.is_some_and(|id| id != identify_export(&metadata)) {
            return Err(anyhow!("The film has been changed meanwhile. Open this tab again.").into());
        }
        metadata.name = name.unwrap_or(metadata.name);
        for (index, title) in chapter_titles {
            let chapter = metadata.chapters.get_mut(index);
            chapter.with_context(|| format!("the title has no chapter {}", index + 1))?.title =
                title;
        }
        for (name, label) in track_labels {
            let track = metadata.tracks.iter_mut().find(|track| track.name == name);
            track.ok_or_else(|| anyhow!("the title has no track {name:?}"))?.label = label;
        }
        let notes =
            rename_added_tracks(&mut added.metadata.tracks, &metadata.tracks, &removed_tracks);
        self.notes.borrow_mut().extend(notes);
        metadata.reset_subtitle_leads(&added.metadata.tracks);
        metadata.tracks = merge_tracks(metadata.tracks, &added.metadata.tracks, &removed_tracks)?;
        self.set_source(create_source(&metadata, Some(Arc::new(added)))?);
        Ok(())
    }
}

impl Upload {
    async fn start(
        studio: &Studio,
        host: Host,
        packs: WritableFile,
        title_id: TitleId,
        goal: Goal,
    ) -> StudioResult<Self> {
        let summary = accept_missing_title(studio.fetch_summary(title_id).await)?;
        let state = studio.load_title_state(title_id).await?;
        let latest = summary.as_ref().map(|summary| open_latest(&studio.owner, summary, &state));
        let (base, latest): (Option<BaseRevision>, _) = latest.transpose()?.unzip();
        let (router_urls, seed) = (studio.router_urls.clone(), generate_random_bytes());
        let client = OwnerClientConfig { router_urls, seed, is_relay_only: false };
        let fingerprint = match goal {
            Goal::SaveFile(fingerprint) | Goal::ReplaceFile(fingerprint) => fingerprint,
            Goal::Edit => Fingerprint(generate_random_bytes()),
        };
        let is_saved_film =
            goal != Goal::Edit && latest.as_ref().is_some_and(|latest| !latest.is_raw());
        let config = UploadConfig {
            cluster: studio.get_cluster_id(),
            base: Some(base.unwrap_or_default()),
            known_epochs: state.epochs,
            is_revision: !matches!(goal, Goal::SaveFile(_)),
            is_repair: goal != Goal::Edit,
            film_matcher: is_saved_film.then(|| create_film_matcher(&studio.owner, fingerprint)),
            job_count: 1,
            spool: PackSpool::create(packs),
            ..UploadConfig::new(client, studio.owner.clone(), title_id, fingerprint)
        };
        let (sender, events) = mpsc::unbounded();
        let uploader = Uploader::new(config, host.get_time());
        let driver = Driver::start(host, uploader, move |driver, event| match event {
            UploadEvent::Job(job) if job.is_short() => {
                driver.call(|uploader, now| uploader.complete_job(now, job.run()));
            }
            event => drop(sender.unbounded_send(event)),
        });
        Ok(Self {
            studio: studio.clone(),
            title_id,
            goal,
            latest,
            file: RefCell::default(),
            notes: RefCell::default(),
            driver,
            events: events.into(),
        })
    }

    fn get_latest(&self) -> Result<&Metadata, RequestError> {
        self.latest.as_ref().ok_or(RequestError::TitleNotFound(self.title_id))
    }

    fn answer_source_request(&self) -> anyhow::Result<()> {
        if let Some(request) = self.driver.call(|uploader, _| uploader.get_source_request()) {
            self.set_source(
                self.create_source(&request).map_err(|error| self.explain_failure(error))?,
            );
        }
        Ok(())
    }

    fn create_source(&self, request: &SourceRequest) -> anyhow::Result<Source> {
        let owner = &self.studio.owner;
        match (self.file.borrow().as_ref().context("the upload has no file")?, &request.healed) {
            (SourceFile::Raw(file, metadata), _) => {
                let reader = file.clone();
                let read_block = move |index, buffer: &mut [u8]| reader.read_block(index, buffer);
                Ok(create_raw_source(metadata, &file.content, request, read_block))
            }
            (SourceFile::Film(film), Some(saved)) => {
                let saved = read_saved_metadata(owner, saved.get_header())?;
                create_source(&saved, Some(TrackMapping::from_saved(&saved).apply(film.clone()).0))
            }
            (SourceFile::Film(film), None) => self.create_new_source(film, request),
        }
    }

    /// A new version leaves out the lost tracks that were added from other files.
    fn create_new_source(
        &self,
        film: &Arc<TrackSet>,
        request: &SourceRequest,
    ) -> anyhow::Result<Source> {
        let owner = &self.studio.owner;
        let history = TitleHistory::open(owner, &request.revisions)?;
        let (Goal::SaveFile(fingerprint) | Goal::ReplaceFile(fingerprint)) = self.goal else {
            bail!("an edit has no video file");
        };
        let file = FilmFile {
            plain_fingerprint: fingerprint,
            source_fingerprint: fingerprint,
            is_first: true,
        };
        ensure!(
            history.is_latest_from_file(file),
            "the film's latest version is from another file"
        );
        let (named_tracks, removed_tracks) = Default::default();
        let mut changes = FilmChanges { file, named_tracks, removed_tracks, is_replacement: false };
        let mapping = history.match_tracks(film, &changes, &[]);
        let (film, _) =
            mapping.context("only the command line can save this version")?.apply(film.clone());
        let lost_latest = request.lost_tracks.iter().filter(|lost| lost.is_latest);
        changes.removed_tracks = (lost_latest.flat_map(|lost| list_lost_names(owner, lost)))
            .filter(|name| {
                // Subtitles that their stream has not restored are from a file that replaced it.
                name.starts_with("subtitle")
                    || !name.starts_with("video") && film.get_metadata().find_track(name).is_none()
            })
            .collect();
        let describe_removal =
            |name| format!("{name}: left out, because it is lost; add it again under Edit");
        self.notes.borrow_mut().extend(changes.removed_tracks.iter().map(describe_removal));
        let (source, notes) = history
            .merge_film(film, &changes, |_, _| bail!("the new version has other chapter times"))?;
        self.notes.borrow_mut().extend(notes);
        Ok(source)
    }

    fn explain_failure(&self, error: anyhow::Error) -> anyhow::Error {
        let state = self.driver.call(|uploader, _| uploader.get_commit_state());
        explain_failure(&self.studio.owner, state, error)
    }

    fn record_result(&self, saved: &SavedUpload) {
        let mut notes = self.notes.borrow_mut();
        if saved.healed_pack_count > 0 {
            notes.push(format!("{} lost parts were restored.", saved.healed_pack_count));
        }
        if !saved.lost_tracks.is_empty() {
            let losses = describe_lost_tracks(&self.studio.owner, &saved.lost_tracks);
            notes.push(format!("Earlier {losses}. Send new links, and put this version on sale."));
        }
    }

    fn set_source(&self, source: Source) {
        self.driver.call(|uploader, now| uploader.set_source(now, source));
    }
}
