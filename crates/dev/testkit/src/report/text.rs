//! The summary that a terminal shows.

use std::fmt::{self, Display, Formatter};

use super::{OutageReport, Report, SeekFigures, breakdown::format_percents};

const SHOWN_EXAMPLE_COUNT: usize = 3;

impl Display for SeekFigures {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { count, p50_ms, p99_ms, max_ms, over_2s_count, error_count, .. } = self;
        write!(
            formatter,
            "{count} seeks, p50 {p50_ms:.0} ms, p99 {p99_ms:.0} ms, max {max_ms:.0} ms, \
             playable p50 {:.0} ms, p99 {:.0} ms, \
             {over_2s_count} over 2 s, {error_count} errors, {} unreachable, {:.0}% from caches",
            self.playable_p50_ms,
            self.playable_p99_ms,
            self.unreachable_count,
            self.cache_hit_ratio * 100.0,
        )
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { playback, durability, upload, repair, router, .. } = self;
        let mut write_row = |label: &str, text: String| writeln!(formatter, "{label:<12}{text}");
        write_row("scenario", format!("{}, seed {}", self.name, self.seed))?;
        for load in &self.loads {
            let Some(seek) = &load.seek else { continue };
            let describe = |figures: &SeekFigures, stall_ratio: f64, quality_ratio: f64| {
                let mut text = format!("{figures}, {:.2}% stalled", stall_ratio * 100.0);
                // Without renditions, full quality comes with the playable segment.
                if self.seek.figures.full_quality_p90_ms > self.seek.figures.playable_p90_ms {
                    text += &format!(
                        ", quality {:.0}%, full at p50 {:.0} ms, p90 {:.0} ms",
                        quality_ratio * 100.0,
                        figures.full_quality_p50_ms,
                        figures.full_quality_p90_ms,
                    );
                }
                text
            };
            write_row(load.kind, describe(&seek.figures, load.stall_ratio, load.quality_ratio))?;
            for (index, link) in seek.by_link.iter().enumerate().filter(|_| seek.by_link.len() > 1)
            {
                let text = describe(&link.figures, link.stall_ratio, link.quality_ratio);
                write_row(&format!("  link {index}"), text)?;
            }
            write_row("  p50/90/99", seek.breakdown.all.to_string())?;
            write_row("  last 1%", seek.breakdown.slowest_percent.to_string())?;
        }
        let (stall_percent, wrong_count) =
            (playback.stall_ratio * 100.0, self.read.wrong_bytes_count);
        write_row(
            "playback",
            format!(
                "{stall_percent:.2}% stalled, {:.1}% duplicate bytes, {wrong_count} wrong reads",
                playback.duplicate_bytes_ratio * 100.0
            ),
        )?;
        if self.archive.sent_bytes > 0 {
            write_row(
                "archives",
                format!(
                    "{:.1}% of viewers' bytes, {:.1} MB sent, {:.0}% busy while tabs had room",
                    self.archive.viewer_bytes_ratio * 100.0,
                    self.archive.sent_bytes as f64 / 1e6,
                    self.archive.busy_ratio * 100.0
                ),
            )?;
        }
        write_row(
            "durability",
            format!(
                "{} chunks saved, {} lost ({} unrecoverable), {} reconstructed, {} orphans, {} packs under-replicated, {:.0}% of the quota needed",
                durability.saved_chunk_count,
                durability.lost_chunk_count,
                durability.unrecoverable_chunk_count,
                durability.reconstructed_chunk_count,
                durability.orphan_chunk_count,
                durability.under_replicated_pack_count,
                durability.required_quota_ratio * 100.0,
            ),
        )?;
        if durability.last_replica_loss_count > 0 {
            let OutageReport { p50_s, p99_s, max_s, max_absent_pack_count, .. } = durability.outage;
            write_row(
                "outages",
                format!(
                    "{} packs lost their last replica, at most {max_absent_pack_count} at once, for p50 {p50_s:.0} s, p99 {p99_s:.0} s, max {max_s:.0} s",
                    durability.last_replica_loss_count,
                ),
            )?;
        }
        write_row(
            "upload",
            format!(
                "{} titles saved, {} errors, goodput {:.0}%, {} early acknowledgements, {} duplicate sets",
                upload.saved_count,
                upload.error_count,
                upload.goodput_ratio * 100.0,
                upload.early_ack_count,
                upload.duplicate_set_count,
            ),
        )?;
        for error in upload.errors.iter().take(SHOWN_EXAMPLE_COUNT) {
            write_row("", error.clone())?;
        }
        write_row(
            "repair",
            format!(
                "{:.1} MB for {:.1} MB departed, p50 {:.1} s, p99 {:.1} s, {:.1} MB through routers",
                repair.bytes as f64 / 1e6,
                repair.departed_bytes as f64 / 1e6,
                repair.p50_s,
                repair.p99_s,
                router.repair_bytes as f64 / 1e6,
            ),
        )?;
        let core_use = router.max_core_busy_ratio.map_or(String::new(), |ratio| {
            format!(", core threads at most {:.0}% busy", ratio * 100.0)
        });
        write_row(
            "routers",
            format!(
                "{:.1}% of viewers' bytes (all servers {:.1}%), {:.0} control messages/s on the busiest{core_use}",
                router.viewer_bytes_ratio * 100.0,
                self.server.viewer_bytes_ratio * 100.0,
                router.control_messages_per_s,
            ),
        )?;
        let [start_s, end_s] = router.peak_period_s;
        if end_s > start_s {
            let activities = router.activities.iter();
            write_row(
                "",
                format!(
                    "from {start_s:.1} to {end_s:.1} s: computing {}, sending {}",
                    format_percents(activities.clone().map(|activity| activity.computing_ratio)),
                    format_percents(activities.map(|activity| activity.sending_ratio)),
                ),
            )?;
        }
        if self.harness.missing_seek_count > 0 {
            write_row(
                "incomplete",
                format!("{} seeks have no record", self.harness.missing_seek_count),
            )?;
        }
        if self.violations.is_empty() {
            write_row("promises", "no violation".into())?;
        }
        for (promise, count, examples) in self.violations.iter() {
            write_row(&format!("{promise:?}"), format!("{count} violations"))?;
            for example in examples.iter().take(SHOWN_EXAMPLE_COUNT) {
                write_row("", example.clone())?;
            }
        }
        Ok(())
    }
}
