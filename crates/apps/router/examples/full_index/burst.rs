//! Bursts of new viewers, which seek as soon as they have a session.

use std::{str::FromStr, time::Duration};

use anyhow::bail;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::Args)]
pub(crate) struct BurstTiming {
    /// Time in which the viewers of a burst arrive
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    burst_duration_s: u64,
    /// Time for which each of them stays, and over which its playback requests are spread
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..))]
    viewer_lifetime_s: u64,
}

impl BurstTiming {
    pub(crate) fn get_duration(self) -> Duration {
        Duration::from_secs(self.burst_duration_s)
    }

    pub(crate) fn get_viewer_lifetime(self) -> Duration {
        Duration::from_secs(self.viewer_lifetime_s)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Delivery {
    /// The viewers ask for lanes and send offers, but read nothing.
    Lanes,
    /// The same, but a viewer that is offered a range endpoint reads its seek's segment from there.
    Range,
    /// The viewers have no data channels, so the routers push the segment that all of them seek.
    Push,
    /// The viewers have no data channels, and each reads from its own position through its router.
    Relay,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Burst {
    /// Of all routers together.
    pub(crate) viewers_per_s: usize,
    /// Requests of each viewer after its seek.
    pub(crate) playback_count: u32,
    pub(crate) delivery: Delivery,
}

impl Burst {
    pub(crate) fn get_viewer_count(self, timing: BurstTiming) -> usize {
        self.viewers_per_s * timing.burst_duration_s as usize
    }
}

impl FromStr for Burst {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (rate, count, delivery) = match Vec::from_iter(text.split(':'))[..] {
            [rate, count] => (rate, count, Delivery::Lanes),
            [rate, count, "range"] => (rate, count, Delivery::Range),
            [rate, count, "push"] => (rate, count, Delivery::Push),
            [rate, count, "relay"] => (rate, count, Delivery::Relay),
            _ => bail!("expected VIEWERS_PER_S:PLAYBACK_REQUESTS[:range|:push|:relay]"),
        };
        Ok(Self { viewers_per_s: rate.parse()?, playback_count: count.parse()?, delivery })
    }
}
