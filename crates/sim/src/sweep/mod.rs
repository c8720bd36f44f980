//! Small randomized fault scenarios with real bytes, one per seed.
//!
//! Any violation and any failed upload fails the seed, with one exception: see
//! [`SILENT_MAJORITY_ALLOWANCE_S`].

mod generate;

use std::{collections::BTreeMap, fmt, ops::Range};

use blindcast_harness::{Report, Scenario, report::Promise, scenario::Fault};
use rayon::prelude::*;
use serde::Serialize;

use self::generate::IN_FLIGHT_S;
pub use self::generate::{Theme, generate_scenario};
use crate::{Options, simulate};

/// Seconds after a majority of the routers goes silent in which a late seek is reported without
/// failing the seed. A pack's holders may have lost both of their routers, and only their ping
/// timeouts tell them. This is a known limit of P4.
const SILENT_MAJORITY_ALLOWANCE_S: f64 = 12.0;

#[derive(Debug, Default, Serialize)]
pub struct SweepReport {
    pub seed_count: usize,
    /// For each occurrence, the number of seeds in which it happened.
    pub coverage: BTreeMap<&'static str, usize>,
    pub seek_count: usize,
    /// Seeks that broke P4 just after a majority of the routers went silent.
    pub tolerated_seek_count: usize,
    pub failures: Vec<SweepFailure>,
}

#[derive(Debug, Serialize)]
pub struct SweepFailure {
    pub seed: u64,
    pub theme: Theme,
    pub problems: Vec<String>,
}

/// Runs the scenario of each seed, on all cores.
pub fn run_sweep(seeds: Range<u64>) -> SweepReport {
    let results: Vec<_> = seeds.into_par_iter().map(|seed| (seed, run_seed(seed))).collect();
    let mut sweep = SweepReport { seed_count: results.len(), ..SweepReport::default() };
    for (seed, result) in results {
        let problems = match &result {
            Ok(report) => {
                let tolerated_count = count_tolerated_seeks(&generate_scenario(seed), report);
                sweep.seek_count += report.seek.figures.count;
                sweep.tolerated_seek_count += tolerated_count;
                list_problems(report, tolerated_count)
            }
            Err(error) => vec![error.clone()],
        };
        for (name, has_occurred) in result.iter().flat_map(list_occurrences) {
            *sweep.coverage.entry(name).or_default() += usize::from(has_occurred);
        }
        if !problems.is_empty() {
            sweep.failures.push(SweepFailure { seed, theme: Theme::from_seed(seed), problems });
        }
    }
    sweep
}

fn run_seed(seed: u64) -> Result<Report, String> {
    let options = Options { thread_count: Some(1), has_real_bytes: true, prints_progress: false };
    match std::panic::catch_unwind(|| simulate(&generate_scenario(seed), options)) {
        Ok(result) => result.map_err(|error| format!("{error:#}")),
        Err(_) => Err("a node panicked".into()),
    }
}

fn count_tolerated_seeks(scenario: &Scenario, report: &Report) -> usize {
    let is_tolerated = |at_s: &&f64| {
        scenario.faults.iter().any(|fault| match fault {
            Fault::PauseRouter(fault) | Fault::PartitionRouter(fault) => {
                2 * fault.count > scenario.routers.count
                    && (-IN_FLIGHT_S..SILENT_MAJORITY_ALLOWANCE_S).contains(&(**at_s - fault.at_s))
            }
            _ => false,
        })
    };
    report.seek.over_2s_at_s.iter().filter(is_tolerated).count()
}

fn list_problems(report: &Report, tolerated_seek_count: usize) -> Vec<String> {
    let violations = report
        .violations
        .iter()
        .filter(|(promise, count, _)| {
            *promise != Promise::P4 || *count > tolerated_seek_count as u64
        })
        .map(|(promise, count, examples)| format!("{promise:?} ({count}): {}", examples[0]));
    let missing_count = report.harness.missing_seek_count;
    let incomplete = (missing_count > 0).then(|| format!("{missing_count} seeks did not end"));
    violations.chain(report.upload.errors.iter().cloned()).chain(incomplete).collect()
}

fn list_occurrences(report: &Report) -> [(&'static str, bool); 7] {
    let is_counted = |name: &str| {
        let routers = report.extra["sim"]["routers"].as_array().into_iter().flatten();
        routers.filter_map(|router| router["repair"][name].as_u64()).any(|count| count > 0)
    };
    [
        ("surplus replica deleted", is_counted("deleted_replica_count")),
        ("abandoned pack collected", is_counted("collected_replica_count")),
        ("challenge failed", is_counted("failed_challenge_count")),
        ("silent tab answered again", is_counted("false_silent_count")),
        ("pack lost its last replica", report.durability.last_replica_loss_count > 0),
        ("pack reconstructed", report.durability.reconstructed_chunk_count > 0),
        ("seek served from a cache", report.seek.figures.cache_hit_ratio > 0.0),
    ]
}

impl fmt::Display for SweepReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for SweepFailure { seed, theme, problems } in &self.failures {
            writeln!(formatter, "seed {seed} ({theme:?}): {}", problems.join("; "))?;
            writeln!(
                formatter,
                "  replay: blindcast sweep --print {seed} > seed.toml && blindcast sim seed.toml --real-bytes"
            )?;
        }
        for (name, count) in &self.coverage {
            writeln!(formatter, "{name}: {count} seeds")?;
        }
        let (late_count, seek_count) = (self.tolerated_seek_count, self.seek_count);
        writeln!(
            formatter,
            "{late_count} of {seek_count} seeks broke P4 after most routers went silent"
        )?;
        writeln!(formatter, "{} of {} seeds failed", self.failures.len(), self.seed_count)
    }
}
