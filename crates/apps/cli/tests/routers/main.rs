//! Router failures and administration, on real processes. Every saved file must stay readable.

mod administration;
mod archive_identity;
mod archived_catalog;
mod damaged_disks;
mod deleted_titles;
mod diverged_routers;
mod failover;
mod fixture;
mod machine_faults;
mod monitoring;
mod random_faults;
mod removed_routers;
mod restore;
mod retirement;
mod rollbacks;
mod router;
mod stale_catalog;
#[path = "../support/mod.rs"]
mod support;
