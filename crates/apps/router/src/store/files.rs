//! File system operations that the store's parts share.

use std::{fs, io, path::Path};

pub(crate) const CATALOG_FILE_NAME: &str = "catalog.redb";

pub(crate) fn sync_directory(directory: &Path) -> io::Result<()> {
    fs::File::open(directory)?.sync_all()
}

/// Runs blocking disk work off the async threads.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?.map_err(|error| io::Error::other(format!("{error:#}")))
}
