//! What a player's device and its viewer require of the buffer.

use std::time::Duration;

use serde::Deserialize;

/// The media that [`Buffering::Extended`] reads ahead. It covers a train's passage through most tunnels.
const EXTENDED_DURATION: Duration = Duration::from_secs(120);

/// The bits that [`Buffering::Extended`] reads ahead at most, to stay within a phone's memory.
const MAX_EXTENDED_BITS: f64 = 8.0 * 60e6;

/// The media that a suspended player still reads, so that a seek completes.
const SUSPENDED_DURATION: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Buffering {
    #[default]
    Normal,
    /// The device may lose its network for a while. The buffer grows by the media that has played.
    Extended,
    /// A `ManagedMediaSource` has enough media, and its device may turn the radio off.
    Suspended,
}

#[derive(Clone, Copy, Debug)]
pub struct PlayerConditions {
    /// Seconds of media per second. Rates below 1 count as 1.
    pub playback_rate: f64,
    pub buffering: Buffering,
}

impl Default for PlayerConditions {
    fn default() -> Self {
        Self { playback_rate: 1.0, buffering: Buffering::Normal }
    }
}

impl PlayerConditions {
    pub(super) fn get_speedup(&self) -> f64 {
        self.playback_rate.max(1.0)
    }

    /// Adjusts the policy's `read_ahead` for media of `bit_s` that has `played` since its seek.
    pub(super) fn adjust_read_ahead(
        &self,
        read_ahead: Duration,
        played: Duration,
        bit_s: f64,
    ) -> Duration {
        match self.buffering {
            Buffering::Normal => read_ahead,
            Buffering::Extended => {
                let max_duration = Duration::from_secs_f64(MAX_EXTENDED_BITS / bit_s.max(1.0));
                read_ahead.max(played.min(EXTENDED_DURATION).min(max_duration))
            }
            Buffering::Suspended => read_ahead.min(SUSPENDED_DURATION),
        }
    }
}
