//! What `bench` and `sim` share.
//!
//! A [`Scenario`] file expands into a seeded [`Plan`]. A runner executes the plan and records
//! [`Event`]s, which an evaluator checks against the promises and summarizes in a report.

pub mod content;
pub mod evaluator;
pub mod forwarding;
pub mod history;
pub mod misbehavior;
pub mod modeled;
pub mod network;
pub mod plan;
pub mod random;
pub mod report;
pub mod router_costs;
pub mod scenario;
pub mod secrets;
pub mod shaping;
pub mod workload;

pub use content::TitleContent;
pub use evaluator::Evaluator;
pub use history::{Event, EventKind};
pub use plan::Plan;
pub use report::Report;
pub use scenario::{Scenario, ScenarioArguments};
