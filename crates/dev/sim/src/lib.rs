//! Runs the router, tab and client state machines in virtual time.
//!
//! [`simulate`] runs a scenario. [`World`] is the cluster beneath it, which protocol tests drive
//! directly. `docs/contributor/testing.md` describes what is modeled.

mod applications;
mod archived_log;
mod command;
mod config;
mod consensus;
mod core_thread;
mod engine;
mod host;
mod network;
mod scenario;
mod signal;
mod sweep;
mod synthetic_upload;
mod workers;
mod world;

/// A simulation waits mostly for memory, which this allocator keeps compact and in huge pages.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

pub use applications::TabSpecification;
pub use command::{Command, run};
pub use config::WorldConfig;
pub use engine::ActorId;
pub use network::AccessLink;
pub use scenario::{Options, model_revision, simulate};
pub use signal::{Control, START_TIME};
pub use sweep::{
    FaultProfile, SweepFailure, SweepReport, generate_scenario, list_problems, run_sweep,
};
pub use synthetic_upload::SYNTHETIC_PACK_LENGTH;
pub use world::{NodeHandle, World};
