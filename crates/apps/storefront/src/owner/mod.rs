//! The commands with which an owner manages titles in a storefront.

pub(crate) mod audience;
mod catalog_file;
mod client;
pub(crate) mod co_producers;
pub(crate) mod commands;
pub(crate) mod import;
mod import_comparison;
mod import_progress;
pub(crate) mod passes;
mod schedule;
