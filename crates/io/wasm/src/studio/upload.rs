//! One attempt to save a revision: an [`Uploader`] on the browser driver, with its jobs run inline.

use std::{cell::RefCell, future::poll_fn, rc::Rc, time::Duration};

use anyhow::{Context, anyhow};
use blindcast_authoring::{
    identity::UploadInputs,
    revision::{merge_film, merge_tracks, open_latest},
    source::{create_raw_source, create_source},
};
use blindcast_client_core::owner::{
    BaseRevision, OwnerClientConfig, Source, UploadConfig, UploadEvent, UploadProgress, Uploader,
};
use blindcast_format::{Fingerprint, TitleId};
use blindcast_packaging::plan::Plan;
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
    /// By chapter index.
    chapter_titles: Vec<(usize, String)>,
    /// By track name.
    track_labels: Vec<(String, String)>,
    removed_tracks: Vec<String>,
}

#[derive(Serialize, Tsify)]
pub struct UploadProgressView {
    #[tsify(type = r#""Preparing" | "Hashing" | "Sending" | "Confirming" | "Archiving""#)]
    stage: String,
    completed_bytes: u64,
    total_bytes: u64,
}

#[wasm_bindgen]
pub struct Upload {
    studio: Studio,
    title_id: TitleId,
    latest: Option<Metadata>,
    driver: Rc<Driver<Uploader>>,
    events: RefCell<mpsc::UnboundedReceiver<UploadEvent>>,
}

#[wasm_bindgen]
impl Upload {
    /// If `file` is a title already, the upload confirms or heals its latest revision: encoders
    /// differ, so the first encoding that was committed wins.
    #[wasm_bindgen(js_name = startFile)]
    pub async fn start_file(
        studio: &Studio,
        host: Host,
        packs: WritableFile,
        file: &InputFile,
    ) -> StudioResult<Upload> {
        let (digest, title_id) = (file.content.digest, file.content.digest.to_title_id());
        let inputs =
            UploadInputs { owner: &studio.owner, title_id, digest, track_digests: Vec::new() };
        Self::start(studio, host, packs, title_id, Some(inputs.compute_source_fingerprint("", &[])))
            .await
    }

    #[wasm_bindgen(js_name = startEdit)]
    pub async fn start_edit(
        studio: &Studio,
        host: Host,
        packs: WritableFile,
        title_id: &str,
    ) -> StudioResult<Upload> {
        Self::start(studio, host, packs, title_id.parse()?, None).await
    }

    /// Returns true once the revision is saved, or false if a source must be set first.
    #[wasm_bindgen(js_name = runJobs)]
    pub async fn run_jobs(&self) -> StudioResult<bool> {
        loop {
            let event = poll_fn(|context| self.events.borrow_mut().poll_next_unpin(context)).await;
            match event.expect("the driver owns the sender") {
                UploadEvent::SourceRequired => return Ok(false),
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
                    return Ok(result.map(|_| true)?);
                }
            }
        }
    }

    #[wasm_bindgen(js_name = getProgress)]
    pub fn get_progress(&self) -> StudioResult<Ts<UploadProgressView>> {
        let UploadProgress { stage, completed_bytes, total_bytes } =
            self.driver.call(|uploader, _| uploader.get_progress());
        Ok(UploadProgressView { stage: format!("{stage:?}"), completed_bytes, total_bytes }
            .into_ts()?)
    }

    #[wasm_bindgen(js_name = setFilm)]
    pub fn set_film(&self, film: TrackSet) -> StudioResult {
        let mut metadata = merge_film(self.latest.clone(), &film.metadata, &[])?;
        if let Some(latest) = &self.latest {
            metadata.name.clone_from(&latest.name);
        }
        self.set_source(create_source(&metadata, Some(film))?);
        Ok(())
    }

    #[wasm_bindgen(js_name = setRawFile)]
    pub fn set_raw_file(&self, file: &InputFile, name: String, label: String) {
        let (mut metadata, reader) =
            (Metadata::describe_raw_file(name, file.content.length), file.clone());
        metadata.tracks[0].label = label;
        let read_block = move |index, buffer: &mut [u8]| reader.read_block(index, buffer);
        self.set_source(create_raw_source(&metadata, &file.content, read_block));
    }

    /// Returns an empty set with the latest revision's segments, for the tracks that an edit adds.
    #[wasm_bindgen(js_name = createTrackSet)]
    pub fn create_track_set(&self, spool: RandomAccessFile) -> StudioResult<TrackSet> {
        let latest = self.get_latest()?;
        Ok(TrackSet::new(latest.clone(), Plan::from_metadata(latest), spool))
    }

    #[wasm_bindgen(js_name = setEdit)]
    pub fn set_edit(&self, edit: Ts<TitleEdit>, added: TrackSet) -> StudioResult {
        let TitleEdit { name, chapter_titles, track_labels, removed_tracks } = edit.to_rust()?;
        let mut metadata = self.get_latest()?.clone();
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
        metadata.tracks = merge_tracks(metadata.tracks, &added.metadata.tracks, &removed_tracks)?;
        self.set_source(create_source(&metadata, Some(added))?);
        Ok(())
    }
}

impl Upload {
    /// `file_fingerprint` is `None` for an edit.
    async fn start(
        studio: &Studio,
        host: Host,
        packs: WritableFile,
        title_id: TitleId,
        file_fingerprint: Option<Fingerprint>,
    ) -> StudioResult<Self> {
        let summary = accept_missing_title(studio.fetch_summary(title_id).await)?;
        let state = studio.load_title_state(title_id).await?;
        let latest = summary.as_ref().map(|summary| open_latest(&studio.owner, summary, &state));
        let (base, latest): (Option<BaseRevision>, _) = latest.transpose()?.unzip();
        let adopted = (summary.filter(|_| file_fingerprint.is_some()))
            .map(|summary| summary.header.get_unverified().description.source_fingerprint);
        let (router_urls, seed) = (studio.router_urls.clone(), generate_random_bytes());
        let client = OwnerClientConfig { router_urls, seed, is_relay_only: false };
        let fingerprint = file_fingerprint.unwrap_or_else(|| Fingerprint(generate_random_bytes()));
        let config = UploadConfig {
            cluster: studio.get_cluster_id(),
            equivalent_fingerprints: Vec::from_iter(adopted),
            base: Some(base.unwrap_or_default()),
            known_epochs: state.epochs,
            is_revision: file_fingerprint.is_none(),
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
        Ok(Self { studio: studio.clone(), title_id, latest, driver, events: events.into() })
    }

    fn get_latest(&self) -> Result<&Metadata, RequestError> {
        self.latest.as_ref().ok_or(RequestError::TitleNotFound(self.title_id))
    }

    fn set_source(&self, source: Source) {
        self.driver.call(|uploader, now| uploader.set_source(now, source));
    }
}
