//! `blindcast download`: everything that a link grants, as one file.

use std::{
    cmp::Reverse,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, bail, ensure};
use blindcast_client_core::reader::ChunkPosition;
use blindcast_format::TrackIndex;
use blindcast_media::{Container, Export, ExportChapter, ExportRequest, ExportSubtitle};
use blindcast_packaging::{
    MuxTrack, join_subtitle_segments, shift_media_segment, subtitles::mark_film_times,
};
use blindcast_title::{OpenTitle, Track};
use serde::Serialize;

use super::{
    bulk::stream_chunks,
    journal::ChunkJournal,
    output::OutputFile,
    session::{LinkOptions, Session, SessionConfig},
};

const WRITE_FAILURE: &str = "cannot write beside the output file";

#[derive(clap::Args)]
pub(crate) struct DownloadOptions {
    #[command(flatten)]
    pub(crate) link: LinkOptions,
    /// File to write: .mp4 or .mkv, .vtt for one subtitle track, or any name for a raw file
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// Download only these tracks, such as video:480p, audio or subtitle:fr
    #[arg(long = "track", value_name = "NAME")]
    tracks: Vec<String>,
}

#[derive(Serialize)]
pub(crate) struct DownloadReport {
    output: String,
    tracks: Vec<String>,
    byte_count: u64,
    /// Chunks that an earlier, interrupted run had received.
    resumed_chunk_count: usize,
    elapsed_ms: u128,
}

impl std::fmt::Display for DownloadReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (tracks, megabytes) = (self.tracks.join(", "), self.byte_count as f64 / 1e6);
        let (output, elapsed_s) = (&self.output, self.elapsed_ms as f64 / 1000.0);
        write!(formatter, "Wrote {output} ({tracks}): {megabytes:.1} MB in {elapsed_s:.1} s")
    }
}

type IndexedTrack<'a> = (TrackIndex, &'a Track);

pub(crate) async fn run_download(
    options: DownloadOptions,
    config_path: Option<&Path>,
) -> anyhow::Result<DownloadReport> {
    let started_at = Instant::now();
    let config = SessionConfig::resolve(options.link, config_path)?;
    let output = OutputFile::create(&options.output)?;
    let session = Session::open_for_download(&config).await?;
    let mut tracks = select_tracks(&session.title, &options.tracks)?;
    let root = session.title.get_header().get_root();
    let journal = ChunkJournal::open(output.get_work_directory(), root).context(WRITE_FAILURE)?;
    let mut download = Download {
        session: &session,
        config: &config,
        output: &output,
        journal,
        resumed_chunk_count: 0,
    };
    let extension = options.output.extension().unwrap_or_default().to_ascii_lowercase();
    let byte_count = match extension.to_str() {
        _ if session.title.get_metadata().is_raw() => download.write_raw_file(&tracks).await?,
        Some("mp4" | "m4v" | "m4a") => download.write_film(&tracks, Container::Mp4).await?,
        Some("mkv" | "mka") => download.write_film(&tracks, Container::Matroska).await?,
        Some("vtt") => {
            tracks.retain(|(_, track)| track.is_subtitle());
            download.write_subtitles(&tracks).await?
        }
        _ => bail!("output {:?} must end in .mp4, .mkv or .vtt", options.output),
    };
    Ok(DownloadReport {
        byte_count,
        resumed_chunk_count: download.resumed_chunk_count,
        output: options.output.display().to_string(),
        tracks: list_names(&tracks),
        elapsed_ms: started_at.elapsed().as_millis(),
    })
}

/// Returns the granted tracks that match `selectors`: the largest video, then the others.
fn select_tracks<'a>(
    title: &'a OpenTitle,
    selectors: &[String],
) -> anyhow::Result<Vec<IndexedTrack<'a>>> {
    let selected = title.get_metadata().select_tracks(selectors)?;
    let mut tracks: Vec<_> = (title.iter_granted_tracks())
        .filter(|(index, _)| selected.contains(index))
        .filter(|(index, _)| title.iter_granted_segments(*index).next().is_some())
        .collect();
    for selector in selectors {
        let is_granted = tracks.iter().any(|(_, track)| track.matches_selector(selector));
        ensure!(is_granted, "the link does not grant track {selector:?}");
    }
    ensure!(!tracks.is_empty(), "the link grants no track");
    tracks.sort_by_key(|(_, track)| Reverse(track.get_quality_rank()));
    tracks.dedup_by(|(_, next), (_, previous)| next.is_video() && previous.is_video());
    Ok(tracks)
}

fn list_names(tracks: &[IndexedTrack]) -> Vec<String> {
    tracks.iter().map(|(_, track)| track.name.clone()).collect()
}

struct Download<'a> {
    session: &'a Session,
    config: &'a SessionConfig,
    output: &'a OutputFile,
    journal: ChunkJournal,
    resumed_chunk_count: usize,
}

/// Each `write_` method commits the output and returns its length.
impl Download<'_> {
    /// Returns the granted chunks of `tracks`, interleaved by time.
    fn list_positions(&self, tracks: &[IndexedTrack]) -> Vec<ChunkPosition> {
        let list_track = |&(index, _): &IndexedTrack| {
            self.session.title.iter_granted_segments(index).map(move |segment| (index, segment))
        };
        let mut positions: Vec<_> = tracks.iter().flat_map(list_track).collect();
        positions.sort_by_key(|(_, segment)| *segment);
        positions
    }

    async fn collect_chunks(&self, positions: &[ChunkPosition]) -> anyhow::Result<Vec<Vec<u8>>> {
        let mut chunks = Vec::new();
        let collect_chunk = |_, plaintext| {
            chunks.push(plaintext);
            Ok(())
        };
        stream_chunks(self.session, self.config, positions, 0, collect_chunk).await?;
        Ok(chunks)
    }

    /// Passes each of `positions` to `consume_chunk`, and reads only those that the journal lacks.
    async fn resume_chunks(
        &mut self,
        positions: &[ChunkPosition],
        mut consume_chunk: impl FnMut(ChunkPosition, Vec<u8>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let start = self.journal.replay_chunks(positions, &mut consume_chunk)?;
        self.resumed_chunk_count = start;
        let record_chunk = |position, plaintext: Vec<u8>| {
            self.journal.append_chunk(position, &plaintext).context(WRITE_FAILURE)?;
            consume_chunk(position, plaintext)
        };
        stream_chunks(self.session, self.config, positions, start, record_chunk)
            .await
            .context("the download is incomplete; run it again to resume")
    }

    async fn write_raw_file(&mut self, tracks: &[IndexedTrack<'_>]) -> anyhow::Result<u64> {
        let positions = self.list_positions(tracks);
        let (granted, total) = (positions.len(), self.session.title.get_header().get_leaf_count());
        ensure!(granted == total, "the link grants only {granted} of the file's {total} chunks");
        self.resume_chunks(&positions, |_, _| Ok(())).await?;
        self.output.commit_file(self.journal.get_data_path())
    }

    async fn write_subtitles(&self, tracks: &[IndexedTrack<'_>]) -> anyhow::Result<u64> {
        match tracks {
            [_] => {
                let segments = self.collect_chunks(&self.list_positions(tracks)).await?;
                let mut document = join_subtitle_segments(&segments)?;
                // Releases that recorded no origin saved an added file's times unchanged.
                if self.session.title.get_metadata().origin.is_some() {
                    document = mark_film_times(&document);
                }
                self.output.commit_bytes(document.as_bytes())
            }
            [] => bail!("the link grants no subtitle track to write as .vtt"),
            _ => bail!(
                "a .vtt file holds one track; choose one of {} with --track",
                list_names(tracks).join(", ")
            ),
        }
    }

    async fn write_film(
        &mut self,
        tracks: &[IndexedTrack<'_>],
        container: Container,
    ) -> anyhow::Result<u64> {
        let title = &self.session.title;
        let metadata = title.get_metadata();
        let (subtitle_tracks, tracks): (Vec<_>, Vec<_>) =
            tracks.iter().partition(|(_, track)| track.is_subtitle());
        let positions = self.list_positions(&tracks);
        let excerpt = title.list_excerpt_chapters();
        let Some(first_chapter) = excerpt.first().filter(|_| !positions.is_empty()) else {
            bail!("the link grants only subtitles; name an output that ends in .vtt");
        };
        let start_ms = first_chapter.skipped_ms;
        let chapters: Vec<_> = (excerpt.iter().filter(|_| excerpt.len() > 1))
            .map(|chapter| ExportChapter {
                title: &metadata.chapters[chapter.index].title,
                times_ms: chapter.times_ms.clone(),
            })
            .collect();
        let mut subtitles = Vec::new();
        for (index, track) in subtitle_tracks {
            let document = self.session.read_excerpt_subtitles(index).await?;
            let (language, label) = (track.language.as_deref(), &*track.label);
            subtitles.push(ExportSubtitle { document, language, label });
        }
        let find_first =
            |(index, _): &IndexedTrack| positions.iter().find(|(track, _)| track == index);
        let first_positions: Vec<_> = tracks.iter().filter_map(find_first).copied().collect();
        let first_segments = self.collect_chunks(&first_positions).await?;
        let headers = (tracks.iter())
            .map(|(index, _)| self.session.parse_track_header(*index))
            .collect::<Result<Vec<_>, _>>()?;
        let mux_tracks: Vec<_> = (tracks.iter().zip(&headers).zip(&first_segments))
            .map(|(((_, track), header), first_segment)| MuxTrack {
                header,
                first_segment,
                language: track.language.as_deref(),
            })
            .collect();
        let output_path = self.output.get_temporary_path();
        let mut export = Export::start(&ExportRequest {
            output_path: &output_path,
            container,
            name: &metadata.name,
            start_ms,
            tracks: &mux_tracks,
            subtitles: &subtitles,
            chapters: &chapters,
        })?;
        let write_chunk = |(track, segment): ChunkPosition, mut bytes: Vec<u8>| {
            let index = tracks.iter().position(|(index, _)| *index == track);
            let index = index.expect("positions come from tracks");
            let chapter = (excerpt.iter())
                .rfind(|chapter| metadata.chapters[chapter.index].first_segment <= segment);
            // The export itself subtracts `start_ms`, with an edit list for the audio's lead.
            let skipped_ms = chapter.map_or(0, |chapter| chapter.skipped_ms - start_ms);
            shift_media_segment(&headers[index], &mut bytes, skipped_ms)?;
            Ok(export.write_segment(index, &bytes)?)
        };
        self.resume_chunks(&positions, write_chunk).await?;
        export.finish()?;
        self.output.commit_file(&output_path)
    }
}
