//! The record that a later restore has replaced this directory's catalog.
//!
//! Routers that have exited beside a restored cluster would otherwise elect a leader among
//! themselves whenever that cluster is down, and confirm commands that its return discards.

use std::{fs, path::Path};

use anyhow::{anyhow, bail};
use blindcast_process::files::{read_json, write_json};

/// Holds the URL of a router with the later history.
const SUCCESSOR_FILE_NAME: &str = "successor-v1.json";

pub(crate) fn create_successor_error(url: &str) -> anyhow::Error {
    anyhow!(
        "router {url} has a catalog that was restored after this one was created; move this \
         router's data directory away, then start it again"
    )
}

/// Blocks.
pub(crate) fn record_successor(directory: &Path, url: &str) {
    if let Err(error) = write_json(&directory.join(SUCCESSOR_FILE_NAME), &url) {
        tracing::error!("cannot record that the catalog is replaced: {error:#}");
    }
}

/// Fails after [`record_successor`]. Blocks.
pub(crate) fn check_successor(directory: &Path) -> anyhow::Result<()> {
    let path = directory.join(SUCCESSOR_FILE_NAME);
    if fs::exists(&path)? {
        bail!(
            "{}; if that restore was a mistake, move the restored routers' directories away \
             instead, and delete {}",
            create_successor_error(&read_json::<String>(&path)?),
            path.display()
        );
    }
    Ok(())
}
