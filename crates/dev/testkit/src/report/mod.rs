//! The result of a run. `docs/contributor/scenarios.md` describes each field.
//!
//! JSON has no infinity, so an infinite figure is written as `null`.

mod breakdown;
mod percentiles;
mod text;
mod violations;

use std::{collections::BTreeMap, fs, io, path::Path};

use blindcast_format::PackSerial;
use serde::Serialize;

pub(crate) use self::breakdown::STEP_NAMES;
pub use self::{
    breakdown::{RouterActivity, SeekBreakdown, SeekGroup},
    percentiles::{Percentiles, Summary},
    violations::{Promise, Violations},
};
use crate::history::SeekRecord;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    pub name: String,
    pub seed: u64,
    pub seek: SeekReport,
    pub loads: Vec<LoadReport>,
    pub playback: PlaybackReport,
    pub network: NetworkReport,
    pub archive: ArchiveReport,
    pub read: ReadReport,
    pub withdrawal: WithdrawalReport,
    pub durability: DurabilityReport,
    pub upload: UploadReport,
    pub repair: RepairReport,
    pub tab: TabReport,
    pub router: RouterReport,
    pub server: ServerReport,
    pub harness: HarnessReport,
    pub violations: Violations,
    /// Top-level fields that only one runner knows.
    #[serde(flatten)]
    pub extra: serde_json::Map<String, serde_json::Value>,
}

impl Report {
    /// Writes the report to `path`, if there is one, and prints it as JSON or as a summary.
    pub fn publish<E: From<io::Error>>(
        &self,
        path: Option<&Path>,
        is_json: bool,
        print_line: impl FnOnce(String) -> Result<(), E>,
    ) -> Result<(), E> {
        let result = path.map_or(Ok(()), |path| self.write_file(path));
        let print_result = match (is_json, &result) {
            (true, Ok(())) => print_line(serde_json::to_string(self).map_err(io::Error::from)?),
            // The error must be the only object on standard output.
            (true, Err(_)) => {
                eprint!("{self}");
                Ok(())
            }
            (false, _) => print_line(self.to_string().trim_end().to_owned()),
        };
        result?;
        print_result
    }

    fn write_file(&self, path: &Path) -> io::Result<()> {
        fs::write(path, serde_json::to_vec_pretty(self)?).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot write report {}: {error}", path.display()))
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LoadReport {
    pub kind: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seek: Option<SeekReport>,
    pub stall_ratio: f64,
    /// The part of `stall_ratio` in which viewers waited for a pack that was not reachable.
    pub unreachable_stall_ratio: f64,
    pub quality_ratio: f64,
    /// The length of a premiere's target segment over the mean.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub segment_size_ratio: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct WithdrawalReport {
    pub count: usize,
    /// From a confirmed withdrawal to the start of the last read that succeeded.
    pub max_delay_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SeekReport {
    #[serde(flatten)]
    pub figures: SeekFigures,
    pub by_link: Vec<LinkFigures>,
    /// Time from the start of a seek to the end of each phase.
    pub phases_ms: BTreeMap<String, Summary>,
    pub breakdown: SeekBreakdown,
    /// Pairs of quantile and latency.
    pub distribution_ms: Vec<(f64, f64)>,
    pub slowest: Vec<SlowSeek>,
    /// The scheduled time of each seek that `over_2s_count` counts, slowest first.
    pub over_2s_at_s: Vec<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SeekFigures {
    pub count: usize,
    pub error_count: usize,
    pub unreachable_count: usize,
    pub over_2s_count: usize,
    pub cache_hit_ratio: f64,
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    pub playable_p50_ms: f64,
    pub playable_p90_ms: f64,
    pub playable_p99_ms: f64,
    pub full_quality_p50_ms: f64,
    pub full_quality_p90_ms: f64,
}

/// The viewers of one link class.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LinkFigures {
    #[serde(flatten)]
    pub figures: SeekFigures,
    pub stall_ratio: f64,
    pub quality_ratio: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SlowSeek {
    pub latency_ms: f64,
    pub at_s: f64,
    pub load: usize,
    pub link: usize,
    #[serde(flatten)]
    pub record: SeekRecord,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PlaybackReport {
    pub stall_ratio: f64,
    pub quality_ratio: f64,
    pub played_s: f64,
    pub duplicate_bytes_ratio: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct NetworkReport {
    pub failed_pair_ratio: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ArchiveReport {
    pub viewer_bytes_ratio: f64,
    pub sent_bytes: u64,
    pub busy_ratio: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ReadReport {
    pub wrong_bytes_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct DurabilityReport {
    pub saved_chunk_count: u64,
    pub lost_chunk_count: u64,
    /// The lost chunks that parity cannot restore. The others were waiting for reconstruction.
    pub unrecoverable_chunk_count: u64,
    pub reconstructed_chunk_count: u64,
    pub orphan_chunk_count: u64,
    pub saved_pack_count: u64,
    pub under_replicated_pack_count: u64,
    /// Those of them that have fewer than two replicas.
    pub endangered_pack_count: u64,
    /// The under-replicated packs that no archive node holds.
    pub unarchived_pack_counts_by_replica_count: [u64; 3],
    /// The under-replicated packs that demand replication may leave to the archives.
    pub optional_pack_count: u64,
    /// The other under-replicated packs for which a tab without them has enough free quota.
    pub placeable_pack_count: u64,
    pub over_replicated_pack_count: u64,
    pub last_replica_loss_count: u64,
    /// Replicas in which their stores detected damage during the run.
    pub damaged_replica_count: u64,
    pub saved_bytes: u64,
    pub parity_bytes: u64,
    pub stored_bytes: u64,
    pub lost_bytes: u64,
    /// Three replicas of every saved pack, over the quota of the honest tabs with data channels.
    pub required_quota_ratio: f64,
    /// The lowest serials among the lost packs.
    pub lost_packs: Vec<PackSerial>,
    pub outage: OutageReport,
}

/// Periods in which a saved pack had no replica. One that never ends is infinite.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct OutageReport {
    pub p50_s: f64,
    pub p99_s: f64,
    pub max_s: f64,
    /// The most packs that had no replica at one time.
    pub max_absent_pack_count: usize,
    /// Element `n` counts the stripes in which at most `n` packs had no replica at one time.
    pub stripe_counts_by_max_absent_count: Vec<u64>,
}

impl DurabilityReport {
    pub(crate) const LISTED_PACK_COUNT: usize = 20;
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct UploadReport {
    pub saved_count: usize,
    pub error_count: usize,
    pub goodput_ratio: f64,
    pub early_ack_count: u64,
    pub duplicate_set_count: u64,
    pub errors: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RepairReport {
    pub bytes: u64,
    pub departed_bytes: u64,
    pub count: usize,
    pub p50_s: f64,
    pub p99_s: f64,
    pub p99_before_tab_faults_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TabReport {
    pub upload_gb_per_hour: f64,
    pub late_upload_gb_per_hour: f64,
    /// Pairs of quantile and megabytes that one tab sent in the measured period.
    pub sent_mb_distribution: Vec<(f64, f64)>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RouterReport {
    pub repair_bytes: u64,
    pub viewer_bytes_ratio: f64,
    pub max_cpu_cores: Option<f64>,
    pub max_core_busy_ratio: Option<f64>,
    pub max_rss_mib: Option<f64>,
    pub control_messages_per_s: f64,
    /// From the start of the first seek until 90% had ended. If there is a premiere, only its seeks count.
    pub peak_period_s: [f64; 2],
    pub activities: Vec<RouterActivity>,
}

/// Routers, edges and archive nodes together.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ServerReport {
    pub viewer_bytes_ratio: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct HarnessReport {
    pub schedule_lag_p99_ms: f64,
    /// Planned seeks without a record. Above 0, the run is incomplete.
    pub missing_seek_count: usize,
}

/// Returns 0 if `denominator` is 0.
pub(crate) fn compute_ratio(numerator: f64, denominator: f64) -> f64 {
    if denominator > 0.0 { numerator / denominator } else { 0.0 }
}
