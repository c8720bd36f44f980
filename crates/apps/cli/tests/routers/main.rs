//! Router failures and administration, on real processes. Every saved file must stay readable.

mod administration;
mod damaged_disks;
mod failover;
mod fixture;
mod restore;
mod router;
mod stale_catalog;
#[path = "../support/mod.rs"]
mod support;
