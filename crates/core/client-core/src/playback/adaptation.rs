//! Chooses the variant and the urgency of each read (journal/start-rendition.md).

use std::time::Duration;

use blindcast_protocol::Timestamp;

use super::{
    overload::RouterPressure,
    policy::{DECODER_LEAD, PlaybackPolicy},
    throughput::Throughput,
    tracks::Variant,
};
use crate::reader::ReadOptions;

/// The share of a segment's bytes before its first frames: the audio and a keyframe.
const FIRST_FRAME_SHARE: f64 = 0.25;

/// Those frames cover the decoder's lead, so they are needed only this long before the first is shown.
const KEYFRAME_LEAD: Duration = Duration::from_millis(50);

/// Segments over which the density is averaged.
const DENSITY_SAMPLE_COUNT: f64 = 8.0;

/// While a better variant seems too large, an urgent read measures the link at this interval.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);

/// Where a segment lies relative to the playhead.
#[derive(Clone, Copy, Debug)]
pub(super) struct SegmentTiming {
    pub(super) duration: Duration,
    /// Until the segment's start. Zero if the playhead is in it.
    pub(super) lead: Duration,
    /// From the segment's start to the playhead, if that is in it.
    pub(super) offset: Duration,
    /// Seconds of media that play in one second.
    pub(super) speedup: f64,
}

impl SegmentTiming {
    /// Returns the seconds for which playback waits for a read, which are negative if it is early.
    /// The read has the first frames after `start_s`, and all of them after `end_s`.
    pub(super) fn predict_stall_s(&self, start_s: f64, end_s: f64) -> f64 {
        let get_seconds = |media: Duration, margin: Duration| {
            (media.as_secs_f64() - margin.as_secs_f64()) / self.speedup
        };
        let rest = self.duration.saturating_sub(self.offset);
        (start_s - get_seconds(self.lead, KEYFRAME_LEAD))
            .max(end_s - get_seconds(self.lead + rest, DECODER_LEAD))
    }

    /// Returns the same for a read that delivers `bit_count` in order, and has `received_bits`.
    pub(super) fn predict_progressive_stall_s(
        &self,
        bit_count: f64,
        received_bits: f64,
        bit_s: f64,
    ) -> f64 {
        let [start_s, end_s] =
            [FIRST_FRAME_SHARE, 1.0].map(|share| (share * bit_count - received_bits) / bit_s);
        self.predict_stall_s(start_s, end_s)
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Adaptation {
    pub(super) policy: PlaybackPolicy,
    pub(super) throughput: Throughput,
    pub(super) pressure: RouterPressure,
    /// What each read takes of the link beyond its chunks.
    pub(super) read_overhead_bits: f64,
    /// The bit rate of recent video segments over their tracks' peaks, which are all that a title's
    /// metadata has.
    density: f64,
    density_sample_count: f64,
}

impl Adaptation {
    pub(super) fn new(policy: PlaybackPolicy) -> Self {
        let throughput = Throughput::new(policy.initial_bit_s);
        Self {
            policy,
            throughput,
            pressure: RouterPressure::default(),
            read_overhead_bits: 0.0,
            density: 1.0,
            density_sample_count: 0.0,
        }
    }

    /// Records that a segment of the video of `variant` has `bit_s`.
    pub(super) fn record_segment(&mut self, variant: &Variant, bit_s: f64) {
        self.density_sample_count = DENSITY_SAMPLE_COUNT.min(self.density_sample_count + 1.0);
        let density = (bit_s / variant.video_bit_s).min(1.0);
        self.density += (density - self.density) / self.density_sample_count;
    }

    /// Returns the expected bits of a segment of `variant`.
    pub(super) fn predict_bits(&self, variant: &Variant, duration: Duration) -> f64 {
        (variant.audio_bit_s + self.density * variant.video_bit_s) * duration.as_secs_f64()
    }

    /// Returns the best of `variants` that a waiting viewer gets within the policy's budget.
    pub(super) fn choose_start(&self, variants: &[Variant], duration: Duration) -> Variant {
        find_best(variants, |variant| {
            (self.throughput.predict_seek_s(self.predict_bits(variant, duration)))
                .is_some_and(|seek_s| seek_s <= self.policy.start_budget.as_secs_f64())
        })
    }

    /// Returns the best of `variants` that the link sustains, and that arrives in time even if the
    /// segment is its densest. `previous` is the variant of the segment before it.
    pub(super) fn choose_variant(
        &self,
        variants: &[Variant],
        timing: SegmentTiming,
        previous: Option<Variant>,
    ) -> Variant {
        let duration_s = timing.duration.as_secs_f64();
        let previous_bit_s = previous.map_or(0.0, |previous| previous.get_peak_bit_s());
        find_best(variants, |variant| {
            let Some(bit_s) = self.throughput.get_bit_s() else { return false };
            // The margin between the two shares keeps a noisy estimate from switching back and forth.
            let is_larger = variant.get_peak_bit_s() > previous_bit_s;
            let share = if is_larger { self.policy.downlink_share } else { 1.0 };
            let bit_count = self.predict_bits(variant, timing.duration);
            let start_s = FIRST_FRAME_SHARE * bit_count / bit_s;
            let end_s = variant.get_peak_bit_s() * duration_s / bit_s;
            self.pressure.allows_variant(variant.get_peak_bit_s(), previous_bit_s)
                && (bit_count + self.read_overhead_bits) * timing.speedup
                    <= share * bit_s * duration_s
                && timing.predict_stall_s(start_s, end_s) + self.throughput.get_latency_s() <= 0.0
        })
    }

    /// Returns the stall of a new read of `variant`.
    pub(super) fn predict_stall_s(&self, variant: &Variant, timing: SegmentTiming) -> Option<f64> {
        let bit_count = self.predict_bits(variant, timing.duration);
        let stall_s =
            timing.predict_progressive_stall_s(bit_count, 0.0, self.throughput.get_bit_s()?);
        Some(stall_s + self.throughput.get_latency_s())
    }

    /// `is_best` says that the selection has no better variant than `variant`.
    pub(super) fn plan_read(
        &self,
        now: Timestamp,
        variant: &Variant,
        timing: SegmentTiming,
        is_best: bool,
    ) -> ReadOptions {
        let SegmentTiming { duration, lead, offset, speedup } = timing;
        let lead = lead.div_f64(speedup);
        let predict_transfer = |bit_count| {
            let transfer_s = self.throughput.predict_transfer_s(bit_count);
            transfer_s.map_or(duration, Duration::from_secs_f64)
        };
        let transfer = predict_transfer(self.predict_bits(variant, duration));
        let latency = Duration::from_secs_f64(self.throughput.get_latency_s());
        // New channels take about twice as long as idle routers do for a seek.
        let min_lead = duration.min(2 * (DECODER_LEAD + latency + transfer));
        if lead < if self.pressure.is_busy() { min_lead.min(duration / 2) } else { min_lead } {
            return PlaybackPolicy::plan_seek(offset, duration);
        }
        let max_transfer = predict_transfer(variant.get_peak_bit_s() * duration.as_secs_f64());
        let mut options = PlaybackPolicy::plan_read(lead, duration, max_transfer);
        if self.pressure.is_busy() {
            options.deadline = options.deadline.map(|deadline| deadline.max(lead * 2 / 3));
        } else if !is_best && now - self.throughput.get_measurement_time() >= PROBE_INTERVAL {
            options.deadline = options.deadline.map(|deadline| deadline.min(transfer / 2));
        }
        options
    }
}

/// Returns the last of `variants` that `is_acceptable`, or else the first.
fn find_best(variants: &[Variant], is_acceptable: impl Fn(&Variant) -> bool) -> Variant {
    *variants.iter().rfind(|variant| is_acceptable(variant)).unwrap_or(&variants[0])
}
