//! A revision that an owner has delegated, and what a rental of another revision means in it.

use std::collections::BTreeSet;

use blindcast_format::{Fingerprint, SegmentRange, SigningKey, Ticket, TicketId, VerifiedHeader};
use blindcast_keys::{DelegatedTitle, LinkIssuer, TrackSelection};
use blindcast_listing::Scope;
use blindcast_title::{Metadata, Track, TrackKind};

use crate::error::{ApiError, ApiResult};

/// The key of a revision in the database. A later publication has a higher one.
pub(crate) type RevisionId = u32;

pub(crate) struct Revision {
    pub(crate) issuer: LinkIssuer,
    pub(crate) metadata: Metadata,
    chapter_sources: Vec<Fingerprint>,
}

impl Revision {
    pub(crate) fn open(delegated: &DelegatedTitle, signing_key: &SigningKey) -> ApiResult<Self> {
        let issuer = LinkIssuer {
            header: VerifiedHeader::verify_signature(delegated.header.clone())
                .map_err(ApiError::invalid)?,
            title_key: delegated.title_key.clone(),
            signing_key: signing_key.clone(),
            delegation: Some(delegated.delegation.clone()),
        };
        let plaintext = issuer.decrypt_metadata().map_err(ApiError::invalid)?;
        let metadata = Metadata::decode(&plaintext).map_err(ApiError::invalid)?;
        Ok(Self {
            chapter_sources: metadata.list_chapter_sources(&issuer.header),
            metadata,
            issuer,
        })
    }

    /// Issues a ticket for the storefront's own checks. It names no rental, so no revocation stops it.
    pub(crate) fn issue_probe_ticket(&self, selections: &[TrackSelection]) -> ApiResult<Ticket> {
        let LinkIssuer { signing_key, delegation, .. } = &self.issuer;
        let link = self.issuer.issue_link(selections, TicketId(rand::random()), None);
        let claims = link.map_err(ApiError::internal)?.ticket.get_unverified_claims().clone();
        Ok(Ticket::issue_for_rentals(signing_key, delegation.clone(), claims, Vec::new()))
    }

    /// Returns the scopes that need a segment of `ranges`, or `None` if all do. A rental of subtitles
    /// is for the whole film, so it needs the video and audio too.
    pub(crate) fn list_affected_scopes(&self, ranges: &[SegmentRange]) -> Option<BTreeSet<Scope>> {
        let (tracks, mut scopes) = (&self.metadata.tracks, BTreeSet::new());
        let mut chapter_indices = BTreeSet::new();
        for range in ranges {
            let track = tracks.get(usize::from(range.track.0))?;
            if track.is_subtitle() {
                scopes.insert(Scope::Subtitle(track.name.clone()));
                continue;
            }
            let chapters = self.issuer.header.get_track(range.track)?.list_ranges().enumerate();
            let chapters =
                chapters.filter(|(_, own)| own.start.max(range.start) < own.end.min(range.end));
            chapter_indices.extend(chapters.map(|(index, _)| index));
        }
        if !chapter_indices.is_empty() {
            let subtitles = tracks.iter().filter(|track| track.is_subtitle());
            scopes.extend(subtitles.map(|track| Scope::Subtitle(track.name.clone())));
            scopes.extend(chapter_indices.iter().map(|index| Scope::Chapter(index + 1)));
            scopes.insert(Scope::Film);
        }
        (chapter_indices.len() < self.metadata.chapters.len()).then_some(scopes)
    }

    /// Returns whether the offers of chapters keep their meaning between the revisions.
    ///
    /// Chapters of equal length can be reordered without a change of times, but their titles move.
    pub(crate) fn has_same_cut(&self, other: &Self) -> bool {
        let other_chapters = &other.metadata.chapters;
        let has_moved_chapter = (self.metadata.chapters.iter().zip(other_chapters))
            .filter(|(chapter, counterpart)| chapter.title != counterpart.title)
            .any(|(chapter, _)| other_chapters.iter().any(|other| other.title == chapter.title));
        self.has_same_times(other) && !has_moved_chapter
    }

    /// Returns whether the chapter times are equal, apart from the keyframes at which they start.
    pub(crate) fn has_same_times(&self, other: &Self) -> bool {
        self.has_same_cut_fingerprint(other) || self.metadata.differs_by_keyframes(&other.metadata)
    }

    fn has_same_cut_fingerprint(&self, other: &Self) -> bool {
        let get_cut = |revision: &Self| revision.issuer.header.get_description().cut_fingerprint;
        get_cut(self) == get_cut(other)
    }

    /// Returns whether a rental of `scope` in this revision has all that `other` has in that scope.
    pub(crate) fn covers_revision(&self, other: &Self, scope: &Scope) -> bool {
        match scope {
            Scope::Film if self.chapter_sources != other.chapter_sources => false,
            Scope::Film | Scope::Chapter(_) => self.preserves_rental(other, scope),
            Scope::Subtitle(_) => other.accepts_rental(self, scope),
        }
    }

    /// Returns whether `scope` means the same part of the film here as in `rented`.
    pub(crate) fn accepts_rental(&self, rented: &Self, scope: &Scope) -> bool {
        match scope {
            Scope::Film => self.has_same_times(rented),
            Scope::Chapter(number) => {
                let index = number.wrapping_sub(1);
                self.has_same_cut_fingerprint(rented)
                    && self.chapter_sources.get(index) == rented.chapter_sources.get(index)
            }
            Scope::Subtitle(track) => self.metadata.find_track(track).is_some(),
        }
    }

    /// Returns whether a rental of `scope` loses nothing if it moves from `rented` to this revision.
    pub(crate) fn preserves_rental(&self, rented: &Self, scope: &Scope) -> bool {
        let get_pixel_count = |track: &Track| match track.kind {
            TrackKind::Video { width, height, .. } => u64::from(width) * u64::from(height),
            _ => 0,
        };
        let has_track = |rented: &Track| {
            self.metadata.tracks.iter().any(|track| {
                (&track.name, &track.language) == (&rented.name, &rented.language)
                    && get_pixel_count(track) >= get_pixel_count(rented)
            })
        };
        let mut tracks = rented.metadata.tracks.iter().filter(|track| !track.is_subtitle());
        self.accepts_rental(rented, scope) && (!scope.is_playable() || tracks.all(has_track))
    }
}
