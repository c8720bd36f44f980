//! What a device remembers between commands, so that it need not trust routers for it.

use std::{fs, path::PathBuf};

use blindcast_authoring::revision::TitleState;
use blindcast_format::{ClusterId, TitleId};
use blindcast_process::files::{read_json, write_json};
use serde::{Serialize, de::DeserializeOwned};

/// Names the directory of the files' current format.
const VERSION: &str = "v1";

/// A directory beside the client configuration. Without one, nothing is remembered.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DeviceState {
    pub directory: Option<PathBuf>,
}

/// A JSON file with one value.
pub(crate) struct StateFile<T> {
    pub(crate) path: Option<PathBuf>,
    pub(crate) value: T,
}

impl DeviceState {
    /// Opens the ID of the cluster that first answered at `router_urls`.
    pub(crate) fn open_cluster_id(
        &self,
        router_urls: &[String],
    ) -> anyhow::Result<StateFile<Option<ClusterId>>> {
        self.open_file(&format!("cluster-{}", hash_urls(router_urls)))
    }

    /// Opens the latest list of routers that the cluster at `router_urls` reported.
    pub(crate) fn open_cluster_urls(
        &self,
        router_urls: &[String],
    ) -> anyhow::Result<StateFile<Vec<String>>> {
        self.open_file(&format!("routers-{}", hash_urls(router_urls)))
    }

    pub(crate) fn open_title(&self, title: TitleId) -> anyhow::Result<StateFile<TitleState>> {
        self.open_file(&format!("title-{title}"))
    }

    fn open_file<T: Default + DeserializeOwned>(&self, name: &str) -> anyhow::Result<StateFile<T>> {
        let path = self
            .directory
            .as_ref()
            .map(|directory| directory.join(format!("{VERSION}/{name}.json")));
        let value = path.as_deref().filter(|path| path.exists()).map(read_json).transpose()?;
        Ok(StateFile { path, value: value.unwrap_or_default() })
    }
}

fn hash_urls(urls: &[String]) -> String {
    format!("{:.16}", blake3::hash(urls.join(" ").as_bytes()).to_hex())
}

impl<T: Clone + PartialEq + Serialize> StateFile<T> {
    /// A failure is only logged, because a configuration may be on a read-only volume.
    pub(crate) fn update_value(&mut self, update: impl FnOnce(&mut T)) {
        let previous = self.value.clone();
        update(&mut self.value);
        let Some(path) = self.path.as_ref().filter(|_| self.value != previous) else { return };
        let write_value = || {
            path.parent().map(fs::create_dir_all).transpose()?;
            write_json(path, &self.value)
        };
        if let Err(error) = write_value() {
            tracing::warn!("cannot save the device state {}: {error:#}", path.display());
        }
    }
}
