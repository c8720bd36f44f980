//! Arguments of the `bench` command.

use std::{net::IpAddr, path::PathBuf, time::Duration};

use blindcast_protocol::Timestamp;
use blindcast_testkit::ScenarioArguments;

use crate::topology::MachineAddress;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct BenchArguments {
    #[command(subcommand)]
    pub(crate) command: Option<BenchCommand>,
    #[command(flatten)]
    pub(crate) scenario: Option<ScenarioArguments>,
    #[command(flatten)]
    pub(crate) run: RunArguments,
}

#[derive(clap::Subcommand)]
pub(crate) enum BenchCommand {
    /// Build the report of a run from its machines' histories
    Merge {
        /// The --history file of each machine
        #[arg(required = true, value_name = "HISTORY")]
        histories: Vec<PathBuf>,
        /// Machines whose history ends early or is missing because they failed
        #[arg(long, value_name = "INDEX", value_delimiter = ',')]
        failed_machines: Vec<usize>,
        /// Write the report to this JSON file
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
pub(crate) struct RunArguments {
    /// Keep the history of the run in this file
    #[arg(long, value_name = "FILE")]
    pub(crate) history: Option<PathBuf>,
    /// Keep stores, logs and the history in this directory [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    pub(crate) data_dir: Option<PathBuf>,
    /// Search what routers and tabs receive, store and log for plaintext and keys (P5); this costs
    /// CPU time and memory in every process, so it distorts latency
    #[arg(long)]
    pub(crate) scan_secrets: bool,
    /// Keep the archive nodes' stores under this empty prefix; `AWS_*` variables name the server
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    pub(crate) archive_bucket: Option<String>,
    /// Start the measured period no earlier than this Unix time
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<f64>,
    /// Limit for the final read of every saved title
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    verify_timeout_s: u32,
    /// Every machine of the run, each with the first of its consecutive ports
    #[arg(
        long,
        value_name = "HOST:PORT",
        value_delimiter = ',',
        requires = "history",
        conflicts_with = "report",
        help_heading = "Several machines"
    )]
    pub(crate) machines: Vec<MachineAddress>,
    /// Position of this machine in --machines
    #[arg(long, value_name = "INDEX", default_value_t = 0, help_heading = "Several machines")]
    pub(crate) machine_index: usize,
    /// Run routers, and nothing else, on the first COUNT machines
    #[arg(long, value_name = "COUNT", default_value_t = 0, help_heading = "Several machines")]
    pub(crate) router_machines: usize,
    /// Run viewers and uploaders, and nothing else, on the last COUNT machines
    #[arg(long, value_name = "COUNT", default_value_t = 0, help_heading = "Several machines")]
    pub(crate) client_machines: usize,
    /// Address to listen on [default: that of this machine's HOST]
    #[arg(long, value_name = "IP", requires = "machines", help_heading = "Several machines")]
    pub(crate) listen_ip: Option<IpAddr>,
    /// Rejoin a run after this machine failed; with an empty disk, give the run's --start-at
    #[arg(long, requires = "machines", help_heading = "Several machines")]
    pub(crate) resume: bool,
}

impl RunArguments {
    pub(crate) fn get_start_time(&self) -> Option<Timestamp> {
        self.start_at.map(|seconds| Timestamp((seconds * 1e6) as u64))
    }

    pub(crate) fn get_verify_timeout(&self) -> Duration {
        Duration::from_secs(self.verify_timeout_s.into())
    }
}
