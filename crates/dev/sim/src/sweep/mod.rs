//! Small randomized fault scenarios with real bytes, one per seed.
//!
//! Any violation and any failed upload fails the seed.

mod environment;
mod generate;
mod profile;
mod space;

use std::{collections::BTreeMap, fmt};

use blindcast_testkit::{Report, evaluator::MAX_STALL_RATIO, report::Promise};
use rayon::prelude::*;
use serde::Serialize;

pub use self::{generate::generate_scenario, profile::FaultProfile};
use crate::{Options, simulate};

#[derive(Debug, Default, Serialize)]
pub struct SweepReport {
    pub seed_count: usize,
    /// For each occurrence, the number of seeds in which it happened.
    pub coverage: BTreeMap<&'static str, usize>,
    pub seek_count: usize,
    pub failures: Vec<SweepFailure>,
}

#[derive(Debug, Serialize)]
pub struct SweepFailure {
    pub seed: u64,
    pub profile: FaultProfile,
    pub problems: Vec<String>,
}

/// The result of one seed.
#[derive(Default)]
struct SeedOutcome {
    problems: Vec<String>,
    seek_count: usize,
    occurrences: Vec<(&'static str, bool)>,
}

/// Runs the scenario of each seed, on all cores.
pub fn run_sweep(seeds: impl IntoIterator<Item = u64>) -> SweepReport {
    let outcomes: Vec<_> =
        Vec::from_iter(seeds).into_par_iter().map(|seed| (seed, run_seed(seed))).collect();
    let mut sweep = SweepReport { seed_count: outcomes.len(), ..SweepReport::default() };
    for (seed, SeedOutcome { problems, seek_count, occurrences }) in outcomes {
        sweep.seek_count += seek_count;
        for (name, has_occurred) in occurrences {
            *sweep.coverage.entry(name).or_default() += usize::from(has_occurred);
        }
        if !problems.is_empty() {
            sweep.failures.push(SweepFailure {
                seed,
                profile: FaultProfile::from_seed(seed),
                problems,
            });
        }
    }
    sweep
}

fn run_seed(seed: u64) -> SeedOutcome {
    let run = || match FaultProfile::from_seed(seed).has_scenario() {
        true => run_scenario(seed).map_err(|error| format!("{error:#}")),
        false => Ok(space::run_space_seed(seed)),
    };
    std::panic::catch_unwind(run)
        .unwrap_or_else(|_| Err("the simulation panicked; standard error has the message".into()))
        .unwrap_or_else(|error| SeedOutcome { problems: vec![error], ..SeedOutcome::default() })
}

fn run_scenario(seed: u64) -> anyhow::Result<SeedOutcome> {
    let options = Options {
        has_large_units: false,
        thread_count: Some(1),
        has_real_bytes: true,
        reuploads_titles: FaultProfile::from_seed(seed) == FaultProfile::Reupload,
        prints_progress: false,
    };
    let report = simulate(&generate_scenario(seed), options)?;
    Ok(SeedOutcome {
        problems: list_problems(&report),
        seek_count: report.seek.figures.count,
        occurrences: list_occurrences(&report).into(),
    })
}

/// Returns the violations and errors that fail a seed.
pub fn list_problems(report: &Report) -> Vec<String> {
    // Some profiles make packs unreachable, and playback can only wait for those.
    let is_p4_kept = report.seek.figures.over_2s_count == 0
        && report
            .loads
            .iter()
            .all(|load| load.stall_ratio - load.unreachable_stall_ratio <= MAX_STALL_RATIO);
    let violations = report
        .violations
        .iter()
        .filter(|(promise, ..)| *promise != Promise::P4 || !is_p4_kept)
        .map(|(promise, count, examples)| format!("{promise:?} ({count}): {}", examples[0]));
    let missing_count = report.harness.missing_seek_count;
    let incomplete = (missing_count > 0).then(|| format!("{missing_count} seeks did not end"));
    violations.chain(report.upload.errors.iter().cloned()).chain(incomplete).collect()
}

fn list_occurrences(report: &Report) -> [(&'static str, bool); 12] {
    let is_counted = |name: &str| {
        let routers = report.extra["sim"]["routers"].as_array().into_iter().flatten();
        routers.filter_map(|router| router["repair"][name].as_u64()).any(|count| count > 0)
    };
    [
        ("replica evicted", is_counted("deleted_replica_count")),
        ("abandoned pack collected", is_counted("collected_replica_count")),
        ("challenge failed", is_counted("failed_challenge_count")),
        ("spare replica promoted", is_counted("promoted_replica_count")),
        ("silent tab answered again", is_counted("false_silent_count")),
        ("pack lost its last replica", report.durability.last_replica_loss_count > 0),
        ("damaged replica detected", report.durability.damaged_replica_count > 0),
        ("pack reconstructed", report.durability.reconstructed_chunk_count > 0),
        ("catalog exceeded the quotas", report.durability.required_quota_ratio > 1.0),
        (
            "archive served a viewer",
            report.archive.sent_bytes > 0 && report.archive.viewer_bytes_ratio > 0.0,
        ),
        ("access withdrawn", report.withdrawal.count > 0),
        ("seek served from a cache", report.seek.figures.cache_hit_ratio > 0.0),
    ]
}

impl fmt::Display for SweepReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for SweepFailure { seed, profile, problems } in &self.failures {
            writeln!(formatter, "seed {seed} ({profile:?}): {}", problems.join("; "))?;
            if !profile.has_scenario() {
                writeln!(formatter, "  replay: blindcast sweep --first-seed {seed} --count 1")?;
                continue;
            }
            let option = if *profile == FaultProfile::Reupload { " --reupload" } else { "" };
            writeln!(
                formatter,
                "  replay: blindcast sweep --print {seed} > seed.toml && blindcast sim seed.toml --real-bytes{option}"
            )?;
        }
        for (name, count) in &self.coverage {
            writeln!(formatter, "{name}: {count} seeds")?;
        }
        let (failure_count, Self { seed_count, seek_count, .. }) = (self.failures.len(), self);
        writeln!(
            formatter,
            "{failure_count} of {seed_count} seeds failed, with {seek_count} seeks in all"
        )
    }
}
