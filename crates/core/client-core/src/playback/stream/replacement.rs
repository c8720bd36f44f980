//! Reads a segment again in another rendition: a smaller one if it is late, a better one if there is time.

use blindcast_format::SegmentIndex;
use blindcast_protocol::Timestamp;

use super::{Stream, UPGRADE_INTERVAL, UPGRADE_LEAD};
use crate::playback::{
    ChunkSource, ChunkWriter, PlayerState, StreamEvent, policy::DECODER_LEAD, tracks::Variant,
};

impl<W: ChunkWriter> Stream<W> {
    /// Replaces the first load if playback would wait for it, and less for another rendition.
    pub(super) fn abandon_slow_load(&mut self, now: Timestamp, source: &mut impl ChunkSource) {
        let throughput = self.adaptation.throughput;
        let Some(bit_s) =
            self.loads.front_mut().and_then(|load| load.measure_bit_s(now, &throughput))
        else {
            return;
        };
        let load = &self.loads[0];
        let (segment, timing) = (load.segment, self.get_timing(load.segment, self.playhead));
        let stall_s = load.predict_stall_s(timing, bit_s);
        // A restart would also discard the media before the segment.
        if stall_s <= DECODER_LEAD.as_secs_f64()
            || (self.requires_restart(segment) && timing.lead > DECODER_LEAD)
        {
            return;
        }
        let mut limited = self.adaptation;
        limited.throughput.limit_rate(bit_s);
        let variant = self.choose_variant(&limited, segment);
        if variant.get_peak_bit_s() < load.variant.get_peak_bit_s()
            && limited.predict_bits(&variant, timing.duration) < load.count_missing_bits()
            && limited.predict_stall_s(&variant, timing).is_some_and(|other_s| other_s < stall_s)
        {
            tracing::debug!(now = now.0, segment = segment.0, bit_s, stall_s, "abandoned a read");
            self.adaptation = limited;
            self.replace_segments(source, segment);
        }
    }

    /// Replaces buffered segments if the throughput allows a rendition of twice their bit rate.
    pub(super) fn upgrade_buffer(&mut self, now: Timestamp, source: &mut impl ChunkSource) {
        let is_inferior = |(segment, variant): &(&SegmentIndex, &Variant)| {
            (self.state != PlayerState::Playing || self.get_lead(**segment) >= UPGRADE_LEAD)
                && self.choose_variant(&self.adaptation, **segment).get_peak_bit_s()
                    > 2.0 * variant.get_peak_bit_s()
        };
        if self.upgrade_at <= now
            && !self.is_replacing_start
            && !self.adaptation.pressure.is_busy()
            && let Some((&segment, _)) = self.appended_variants.iter().find(is_inferior)
        {
            if now - self.upgrade_at > self.adaptation.policy.buffer_duration {
                self.upgrade_interval = UPGRADE_INTERVAL;
            }
            self.upgrade_at = now + self.upgrade_interval;
            self.upgrade_interval *= 2;
            if self.requires_restart(segment) {
                // The picture stays, and can be played, until its replacement is complete.
                let variant = self.choose_variant(&self.adaptation, segment);
                self.start_prefetch(now, source, self.playhead, variant);
                self.is_replacing_start = true;
            } else {
                self.replace_segments(source, segment);
            }
        }
    }

    /// Returns whether the player's buffer has any media from `first` on.
    fn has_appended(&self, first: SegmentIndex) -> bool {
        !(self.loads.front())
            .is_some_and(|load| load.segment == first && load.count_written_bits() == 0.0)
    }

    /// A decoder that has read a part of a segment skips that segment's replacement.
    fn requires_restart(&self, first: SegmentIndex) -> bool {
        self.is_imminent(first) && self.has_appended(first)
    }

    fn replace_segments(&mut self, source: &mut impl ChunkSource, first: SegmentIndex) {
        if self.requires_restart(first) {
            return self.stop_with_event(source, StreamEvent::RestartRequired);
        }
        if self.has_appended(first) {
            self.events.push_back(StreamEvent::Remove { start: self.get_times(first).start });
        }
        self.discard_segments(source, first);
    }
}
