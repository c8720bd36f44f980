//! Repair, audits, deletion and router failover, with real bytes in virtual time.

mod archive;
mod audits;
mod damage;
mod deletion;
mod failover;
mod fixture;
mod repair;
mod volunteers;
