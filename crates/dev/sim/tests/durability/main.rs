//! Repair, audits, deletion and router failover, with real bytes in virtual time.

mod adaptive;
mod archive;
mod audits;
mod concurrent_evictions;
mod concurrent_uploads;
mod damage;
mod deletion;
mod eviction;
mod failover;
mod fixture;
mod home_link;
mod households;
mod known_bugs;
mod night;
mod overload;
mod reconstruction;
mod relay_only;
mod repair;
mod retention;
mod returns;
mod single_store;
mod slow_destinations;
mod slow_tabs;
mod space;
mod volunteers;
