//! The commands with which an owner manages titles in a storefront.

mod client;
pub(crate) mod commands;
pub(crate) mod passes;
mod schedule;
