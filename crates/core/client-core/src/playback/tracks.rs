//! Lists the tracks in which a segment can be read.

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

/// The tracks of one read. Bit rates are those of a track's densest segment.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Variant {
    pub(super) audio: Option<TrackIndex>,
    pub(super) video: Option<TrackIndex>,
    pub(super) audio_bit_s: f64,
    pub(super) video_bit_s: f64,
}

impl Variant {
    pub(super) fn iter_tracks(&self) -> impl Iterator<Item = TrackIndex> + use<> {
        self.audio.into_iter().chain(self.video)
    }

    pub(super) fn get_peak_bit_s(&self) -> f64 {
        self.audio_bit_s + self.video_bit_s
    }
}

impl TrackSelection {
    /// Returns each granted rendition with a granted audio track, the worst first. There is always
    /// one variant, which may lack a track.
    pub(super) fn list_variants(&self, title: &OpenTitle, segment: SegmentIndex) -> Vec<Variant> {
        let list_candidates = |has_kind: fn(&Track) -> bool, selected: Option<TrackIndex>| {
            let mut granted: Vec<_> = (title.get_metadata().iter_tracks())
                .filter(|(index, track)| {
                    has_kind(track) && title.get_grant().allows(*index, segment)
                })
                .filter(|(index, _)| !self.undecodable.contains(index))
                .collect();
            if granted.iter().any(|(index, _)| Some(*index) == selected) {
                granted.retain(|(index, _)| Some(*index) == selected);
            }
            granted
        };
        let get_bit_s = |track: &Track| track.get_codec_and_rate().map_or(0, |(_, bit_s)| bit_s);
        let audio = list_candidates(Track::is_audio, self.audio).first().copied();
        let audio = Variant {
            audio: audio.map(|(index, _)| index),
            audio_bit_s: audio.map_or(0, |(_, track)| get_bit_s(track)) as f64,
            ..Variant::default()
        };
        let mut renditions = list_candidates(Track::is_video, self.video);
        renditions.sort_by_key(|(_, track)| (track.get_quality_rank(), get_bit_s(track)));
        let variants = Vec::from_iter(renditions.into_iter().map(|(index, track)| Variant {
            video: Some(index),
            video_bit_s: get_bit_s(track) as f64,
            ..audio
        }));
        if variants.is_empty() { vec![audio] } else { variants }
    }
}
