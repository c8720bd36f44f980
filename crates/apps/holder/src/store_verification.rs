//! `blindcast verify-store`: reads a store whole, while its node may be running.

use std::{io::Write, path::Path, sync::Arc};

use anyhow::Context;
use blindcast_format::PackRef;
use blindcast_holder_core::store::{IDENTITY_NAME, format_record_name, recompute_record_prefix};
use futures_util::{StreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt};

use crate::{Location, flat_directory::FlatDirectory, pack_store::list_records};

/// Enough to keep a disk array or a bucket busy.
const CONCURRENT_READ_COUNT: usize = 16;

#[derive(clap::Args)]
pub struct VerificationArguments {
    /// The directory of a native tab or archive node, or s3://BUCKET/PREFIX
    #[arg(value_name = "LOCATION")]
    store: String,
}

/// Prints the inventory that `blindcast catalog verify` reads.
pub(crate) async fn verify_store(arguments: VerificationArguments) -> anyhow::Result<()> {
    let name = arguments.store;
    let packs =
        list_intact_packs(&name).await.with_context(|| format!("cannot read store {name}"))?;
    #[derive(serde::Serialize)]
    struct Inventory {
        intact_packs: Vec<PackRef>,
    }
    let mut output = std::io::BufWriter::new(std::io::stdout());
    serde_json::to_writer(&mut output, &Inventory { intact_packs: packs })?;
    writeln!(output)?;
    Ok(output.flush()?)
}

async fn list_intact_packs(name: &str) -> anyhow::Result<Vec<PackRef>> {
    // A directory is not opened as a `Location`, which would lock and clean it.
    let objects: Arc<dyn ObjectStore> = if name.contains("://") {
        Location::open_bucket(name).await?.objects
    } else {
        Arc::new(FlatDirectory::open(Path::new(name))?)
    };
    let has_identity = match objects.head(&IDENTITY_NAME.into()).await {
        Err(object_store::Error::NotFound { .. }) => false,
        result => result.map(|_| true)?,
    };
    let packs = Vec::from_iter(
        list_records(&objects, has_identity).await?.into_iter().map(|(pack, _)| pack),
    );
    let total_bytes: u64 = packs.iter().map(|pack| u64::from(pack.length)).sum();
    tracing::info!(store = name, pack_count = packs.len(), total_bytes, "verifying the store");
    let checks = stream::iter(packs).map(async |pack| {
        let log_error = |error: &_| tracing::warn!(serial = pack.serial.0, "bad pack: {error:#}");
        verify_pack(&objects, pack).await.inspect_err(log_error).ok().map(|()| pack)
    });
    Ok(checks.buffered(CONCURRENT_READ_COUNT).filter_map(std::future::ready).collect().await)
}

async fn verify_pack(objects: &Arc<dyn ObjectStore>, pack: PackRef) -> anyhow::Result<()> {
    let record = objects.get(&format_record_name(&pack).into()).await?.bytes().await?;
    // A node restores a damaged prefix when it reads the record.
    tokio::task::spawn_blocking(move || recompute_record_prefix(&pack, &record)).await??;
    Ok(())
}
