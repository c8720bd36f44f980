//! The `sim` and `sweep` commands.

use anyhow::ensure;
use blindcast_process::global::print_line;
use blindcast_testkit::ScenarioArguments;

use crate::{FaultProfile, Options, generate_scenario, run_sweep, simulate};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Run a scenario in virtual time
    Sim {
        #[command(flatten)]
        scenario: ScenarioArguments,
        /// Threads to use; the result does not depend on it [default: by scenario size]
        #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1024))]
        threads: Option<u16>,
        /// Upload the catalog with real bytes, and scan all traffic for plaintext and keys
        #[arg(long)]
        real_bytes: bool,
        /// Delete each title of an upload load once it is saved, and upload it again
        #[arg(long)]
        reupload: bool,
        /// Let tabs copy packs in longer requests than real ones do, which runs faster
        #[arg(long)]
        large_units: bool,
        /// Print the state of the cluster on standard error as the run proceeds
        #[arg(long)]
        progress: bool,
    },
    /// Simulate small randomized fault scenarios, and fail if any breaks a promise
    Sweep {
        /// First of the consecutive seeds
        #[arg(long, value_name = "SEED", default_value_t = 0)]
        first_seed: u32,
        /// Number of consecutive seeds
        #[arg(long, default_value_t = 1000)]
        count: u32,
        /// Skip the seeds that have another profile
        #[arg(long)]
        profile: Option<FaultProfile>,
        /// Print the scenario file of one seed instead
        #[arg(long, value_name = "SEED", conflicts_with_all = ["first_seed", "count", "profile"])]
        print: Option<u32>,
    },
}

pub fn run(command: Command, is_json: bool) -> anyhow::Result<()> {
    match command {
        Command::Sim {
            scenario: arguments,
            threads,
            real_bytes,
            reupload,
            large_units,
            progress,
        } => {
            let options = Options {
                thread_count: threads.map(usize::from),
                has_real_bytes: real_bytes,
                reuploads_titles: reupload,
                has_large_units: large_units,
                prints_progress: progress,
            };
            simulate(&arguments.load_scenario()?, options)?.publish(
                arguments.report.as_deref(),
                is_json,
                print_line,
            )?;
        }
        Command::Sweep { print: Some(seed), .. } => {
            ensure!(
                FaultProfile::from_seed(seed.into()).has_scenario(),
                "seed {seed} has no scenario file; replay it with --first-seed {seed} --count 1"
            );
            print_line(toml::to_string(&generate_scenario(seed.into()))?.trim_end())?
        }
        Command::Sweep { first_seed, count, profile, print: None } => {
            let seeds = first_seed.into()..u64::from(first_seed) + u64::from(count);
            let is_selected = |seed: &u64| {
                profile.is_none_or(|profile| FaultProfile::from_seed(*seed) == profile)
            };
            let report = run_sweep(seeds.clone().filter(is_selected));
            ensure!(report.seed_count > 0, "the options select no seed in {seeds:?}");
            // With `--json`, the error is the only object on standard output.
            match (is_json, report.failures.is_empty()) {
                (true, true) => print_line(serde_json::to_string(&report)?)?,
                (true, false) => eprint!("{report}"),
                (false, _) => print_line(report.to_string().trim_end())?,
            }
            ensure!(
                report.failures.is_empty(),
                "{} of {} seeds failed",
                report.failures.len(),
                report.seed_count
            );
        }
    }
    Ok(())
}
