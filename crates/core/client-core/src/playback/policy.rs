//! When a player reads its next segment, and how urgently.

use std::time::Duration;

use serde::Deserialize;

use crate::reader::{ReadMode, ReadOptions};

/// Browsers stall unless they have this much media beyond the playhead.
pub(super) const DECODER_LEAD: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PlayerState {
    /// The viewer has not pressed play yet, and may never do so.
    Idle,
    Paused,
    Playing,
}

#[derive(Clone, Copy, Debug)]
pub struct PlaybackPolicy {
    /// Media that is read ahead of the playhead, at the cost of volunteers' uplinks. Default: 30 s.
    pub buffer_duration: Duration,
    /// The same directly after a seek. It grows by the media played since, because a viewer who looks
    /// for a scene seeks again, and bytes in flight then delay that seek. Default: 4 s.
    pub initial_buffer_duration: Duration,
    /// The same for an idle player, whose reads all pass through routers. Default: 1 s.
    pub idle_buffer_duration: Duration,
    /// The rate of an earlier download, such as the page's, if there was one. Default: none.
    pub initial_bit_s: Option<f64>,
    /// The share of the throughput that a rendition may take for the player to move up to it.
    /// Default: 0.8.
    pub downlink_share: f64,
    /// A seek starts in the best rendition whose segment is predicted within this time, or else in
    /// the smallest. Default: 100 ms.
    pub start_budget: Duration,
}

impl Default for PlaybackPolicy {
    fn default() -> Self {
        Self {
            buffer_duration: Duration::from_secs(30),
            initial_buffer_duration: Duration::from_secs(4),
            idle_buffer_duration: Duration::from_secs(1),
            initial_bit_s: None,
            downlink_share: 0.8,
            start_budget: Duration::from_millis(100),
        }
    }
}

impl PlaybackPolicy {
    /// Returns the media to read ahead of a playhead that has moved by `played` since its seek.
    pub(super) fn get_read_ahead(&self, state: PlayerState, played: Duration) -> Duration {
        match state {
            PlayerState::Idle => self.idle_buffer_duration,
            PlayerState::Paused => self.buffer_duration,
            PlayerState::Playing => self.buffer_duration.min(self.initial_buffer_duration + played),
        }
    }

    /// Plans the read of a segment that lasts `duration`, for a seek to `offset` in it.
    pub fn plan_seek(offset: Duration, duration: Duration) -> ReadOptions {
        let urgent_ratio = (offset + DECODER_LEAD).div_duration_f64(duration).min(1.0);
        let urgent_percent = (100.0 * urgent_ratio).ceil() as u8;
        ReadOptions { urgent_percent, ..ReadOptions::new(ReadMode::Seek) }
    }

    /// Plans the read of a segment that lasts `duration`, starts `lead` after the playhead and
    /// occupies the downlink for `transfer_duration`.
    pub fn plan_read(
        lead: Duration,
        duration: Duration,
        transfer_duration: Duration,
    ) -> ReadOptions {
        if lead < 2 * DECODER_LEAD + transfer_duration {
            return Self::plan_seek(Duration::ZERO, duration);
        }
        // Where channels are slower than playback, routers fill the buffer to three segments.
        let deadline = Some(transfer_duration.max(lead / 3).max(lead.min(duration) / 2));
        ReadOptions { deadline, ..ReadOptions::new(ReadMode::Playback) }
    }
}
