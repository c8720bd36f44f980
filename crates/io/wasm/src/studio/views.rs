//! Descriptions of invitations, titles and links for the page.

use blindcast_format::VerifiedHeader;
use blindcast_protocol::{
    health::TitleState,
    owner::{Status, TitleSummary},
};
use blindcast_title::{Metadata, Track, TrackKind};
use serde::{Deserialize, Serialize};
use tsify::Tsify;

#[derive(Serialize, Tsify)]
pub struct InvitationView {
    pub(super) name: String,
    pub(super) quota_bytes: f64,
}

#[derive(Serialize, Tsify)]
pub struct OwnedTitles {
    pub(super) titles: Vec<OwnedTitle>,
}

#[derive(Serialize, Tsify)]
pub(super) struct OwnedTitle {
    id: String,
    root: String,
    /// See [`identify_export`].
    export_id: Vec<u8>,
    revision_count: usize,
    name: String,
    duration_s: f64,
    stored_bytes: u64,
    /// Unix time.
    updated_at: u64,
    is_taken_down: bool,
    chapters: Vec<OwnedChapter>,
    tracks: Vec<OwnedTrack>,
}

#[derive(Serialize, Tsify)]
struct OwnedChapter {
    title: String,
    start_s: f64,
}

#[derive(Serialize, Tsify)]
struct OwnedTrack {
    name: String,
    label: String,
    #[tsify(type = r#""video" | "audio" | "subtitle" | "raw""#)]
    kind: &'static str,
    /// Bytes of a raw file, and otherwise 0.
    length: u64,
}

/// Identifies the video file of a revision. Another one can reorder the chapters and audio tracks.
pub(super) fn identify_export(metadata: &Metadata) -> Vec<u8> {
    metadata.origin.iter().flat_map(|origin| origin.file.0).collect()
}

impl OwnedTitle {
    pub(super) fn new(summary: &TitleSummary, header: &VerifiedHeader, metadata: Metadata) -> Self {
        let chapters = metadata.chapters.iter().map(|chapter| OwnedChapter {
            title: chapter.title.clone(),
            start_s: metadata.timeline.get_start_ms(chapter.first_segment) as f64 / 1000.0,
        });
        let describe_track = |Track { name, label, kind, .. }| {
            let (kind, length) = match kind {
                TrackKind::Video { .. } => ("video", 0),
                TrackKind::Audio { .. } => ("audio", 0),
                TrackKind::Subtitle => ("subtitle", 0),
                TrackKind::Raw { length } => ("raw", length),
            };
            OwnedTrack { name, label, kind, length }
        };
        Self {
            id: header.get_title_id().to_string(),
            root: header.get_root().to_string(),
            export_id: identify_export(&metadata),
            revision_count: summary.roots.len(),
            duration_s: metadata.timeline.get_duration_ms() as f64 / 1000.0,
            stored_bytes: summary.stored_bytes,
            updated_at: summary.updated.to_unix_seconds(),
            is_taken_down: summary.is_taken_down,
            chapters: chapters.collect(),
            name: metadata.name,
            tracks: metadata.tracks.into_iter().map(describe_track).collect(),
        }
    }
}

#[derive(Serialize, Tsify)]
pub struct HealthView {
    #[tsify(
        type = r#""safe" | "degraded" | "archive-only" | "damaged" | "archive-offline" | "lost" | undefined"#
    )]
    state: Option<String>,
    /// Whether only links to earlier revisions lack a part.
    has_lost_earlier_version: bool,
    /// Of the data pack that has the fewest.
    replica_count: usize,
    holder_count: usize,
}

impl From<Status> for HealthView {
    fn from(Status { state, latest_state, packs, .. }: Status) -> Self {
        let counts = packs.iter().filter(|pack| !pack.is_parity).map(|pack| pack.holders.len());
        let holders = packs.iter().flat_map(|pack| &pack.holders);
        Self {
            state: latest_state.map(|state| state.to_string()),
            has_lost_earlier_version: matches!(state, Some(TitleState::Damaged | TitleState::Lost))
                && latest_state != state,
            replica_count: counts.min().unwrap_or(0),
            holder_count: std::collections::BTreeSet::from_iter(holders).len(),
        }
    }
}

/// What identifies a link.
#[derive(Serialize, Deserialize, Tsify)]
pub struct LinkTerms {
    pub(super) ticket_id: String,
    /// Unix time.
    pub(super) expires_at: Option<u64>,
    /// Counted from 1. Empty for the whole title.
    pub(super) chapter_numbers: Vec<usize>,
    /// Empty for all tracks.
    #[serde(default)]
    pub(super) tracks: Vec<String>,
    /// See `Screener::chapter_link`.
    pub(super) chapter_link: Option<String>,
    /// The latest revision at `createLinkTerms`. It is not saved.
    pub(super) root: Option<String>,
}

#[derive(Serialize, Tsify)]
pub(super) struct ScreenerView {
    pub(super) terms: LinkTerms,
    pub(super) label: String,
    pub(super) is_revoked: bool,
}

#[derive(Serialize, Tsify)]
pub struct ScreenerViews {
    pub(super) screeners: Vec<ScreenerView>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn health_names_an_earlier_version_that_is_damaged_or_lost() {
        let has_loss = |state| {
            let status = Status {
                tab_count: 3,
                pack_count: 1,
                under_replicated_pack_count: 0,
                unavailable_pack_count: 0,
                free_bytes: 0,
                state: Some(state),
                latest_state: Some(TitleState::Safe),
                packs: Vec::new(),
            };
            HealthView::from(status).has_lost_earlier_version
        };
        let states = [TitleState::Degraded, TitleState::Damaged, TitleState::Lost];
        assert_eq!(states.map(has_loss), [false, true, true]);
    }
}
