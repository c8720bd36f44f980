//! The commands with which an owner manages titles in a storefront.

pub(crate) mod audience;
mod client;
pub(crate) mod commands;
pub(crate) mod passes;
mod schedule;
