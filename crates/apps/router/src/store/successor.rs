//! The record that a later restore has replaced this directory's catalog.
//!
//! Routers that have exited beside a restored cluster would otherwise elect a leader among
//! themselves whenever that cluster is down, and confirm commands that its return discards.

use std::{fs, path::PathBuf};

use anyhow::ensure;
use blindcast_process::files::{read_json, write_json};
use serde::{Deserialize, Serialize};

use super::{Store, tables::History};

const SUCCESSOR_FILE_NAME: &str = "successor-v1.json";

#[derive(Serialize, Deserialize)]
struct SuccessorRecord {
    replaced_history: Option<History>,
    /// Of a router with the later history.
    url: String,
}

impl Store {
    fn get_successor_path(&self) -> PathBuf {
        self.catalog.get_directory().join(SUCCESSOR_FILE_NAME)
    }

    /// Blocks.
    pub(crate) fn record_successor(&self, url: &str) -> anyhow::Result<()> {
        let replaced_history = self.catalog.get_version().read_meta()?.history;
        write_json(
            &self.get_successor_path(),
            &SuccessorRecord { replaced_history, url: url.into() },
        )
    }

    /// Fails if [`Self::record_successor`] was called for the current catalog. Blocks.
    pub(crate) fn check_successor(&self) -> anyhow::Result<()> {
        let path = self.get_successor_path();
        if !fs::exists(&path)? {
            return Ok(());
        }
        let SuccessorRecord { replaced_history, url } = read_json(&path)?;
        ensure!(
            replaced_history != self.catalog.get_version().read_meta()?.history,
            "router {url} has a catalog that was restored after this one was created; move this \
             router's data directory away, then start it again; if that restore was a mistake, move \
             the restored routers' directories away instead, and delete {}",
            path.display()
        );
        Ok(())
    }
}
