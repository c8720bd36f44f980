//! Chooses the tracks in which a segment is read.

use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_title::{OpenTitle, Track};

/// Without `video` the rendition adapts to the downlink. Without `audio` the first track plays.
#[derive(Clone, Debug, Default)]
pub struct TrackSelection {
    pub video: Option<TrackIndex>,
    pub audio: Option<TrackIndex>,
    /// Tracks for which the player has no decoder. They are never read, even if selected.
    pub undecodable: Vec<TrackIndex>,
}

impl TrackSelection {
    /// Returns a granted audio track, and the largest granted rendition within `budget_bit_s` or
    /// else the smallest.
    pub(super) fn choose_tracks(
        &self,
        title: &OpenTitle,
        segment: SegmentIndex,
        budget_bit_s: f64,
    ) -> Vec<TrackIndex> {
        let list_candidates = |has_kind: fn(&Track) -> bool, selected: Option<TrackIndex>| {
            let granted: Vec<_> = (title.get_metadata().iter_tracks())
                .filter(|(index, track)| {
                    has_kind(track) && title.get_grant().allows(*index, segment)
                })
                .map(|(index, _)| index)
                .filter(|index| !self.undecodable.contains(index))
                .collect();
            selected.filter(|track| granted.contains(track)).map_or(granted, |track| vec![track])
        };
        let audio = list_candidates(Track::is_audio, self.audio).first().copied();
        let mut renditions = list_candidates(Track::is_video, self.video);
        renditions
            .sort_by_key(|&track| title.get_metadata().get_track(track).map(Track::count_pixels));
        let is_affordable = |video: &&TrackIndex| {
            sum_bit_s(title, audio.into_iter().chain([**video])) <= budget_bit_s
        };
        let video = renditions.iter().rfind(is_affordable).or(renditions.first());
        audio.into_iter().chain(video.copied()).collect()
    }
}

pub(super) fn sum_bit_s(title: &OpenTitle, tracks: impl IntoIterator<Item = TrackIndex>) -> f64 {
    let tracks = tracks.into_iter().filter_map(|track| title.get_metadata().get_track(track));
    tracks.filter_map(Track::get_codec_and_rate).map(|(_, bit_s)| bit_s as f64).sum()
}
