//! The backup file: a header, one frame per row batch, and an empty frame.
//!
//! A frame is a 32-bit little-endian length, the postcard encoding of the batch, and the BLAKE3
//! hash of all batch encodings so far. Damage, reordering and truncation are therefore detected.

use std::{
    io::{Read, Write},
    path::Path,
};

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

use super::{
    files::sync_directory,
    snapshot::{RowBatch, read_batches},
    tables::{CatalogVersion, RowDigest},
};

const HEADER: &str = "blindcast catalog backup v1\n";

/// Verifies `version` and writes it to `output`. Blocks.
pub(crate) fn write_backup(version: &CatalogVersion, output: impl Write) -> anyhow::Result<()> {
    write_frames(HEADER, output, |write_frame| {
        let mut digest: RowDigest = 0;
        read_batches(version, |batch| {
            digest = digest.wrapping_add(batch.compute_digest());
            write_frame(&postcard::to_vec(&batch)?)
        })?;
        version.tables.verify_digest(digest)
    })
}

/// Calls `consume` for each verified batch. Fails unless the backup is complete. Blocks.
pub(crate) fn read_backup(
    input: impl Read,
    consume: impl FnMut(RowBatch) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    read_frames(HEADER, input, consume)
}

/// Writes `header`, the frames that `produce` passes to its argument, and the empty frame.
pub(crate) fn write_frames(
    header: &str,
    mut output: impl Write,
    produce: impl FnOnce(&mut dyn FnMut(&[u8]) -> anyhow::Result<()>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    output.write_all(header.as_bytes())?;
    let mut hasher = blake3::Hasher::new();
    let mut write_frame = |body: &[u8]| {
        output.write_all(&u32::try_from(body.len())?.to_le_bytes())?;
        output.write_all(body)?;
        Ok(output.write_all(hasher.update(body).finalize().as_bytes())?)
    };
    produce(&mut write_frame)?;
    write_frame(&[])?;
    Ok(output.flush()?)
}

pub(crate) fn read_frames<T: DeserializeOwned>(
    header: &str,
    mut input: impl Read,
    mut consume: impl FnMut(T) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut actual_header = Vec::new();
    input.by_ref().take(header.len() as u64).read_to_end(&mut actual_header)?;
    ensure!(actual_header == header.as_bytes(), "the file is not a {}", header.trim_end());
    let mut hasher = blake3::Hasher::new();
    for frame_index in 0.. {
        let length = u32::from_le_bytes(read_array(&mut input)?);
        let mut body = Vec::new();
        input.by_ref().take(length.into()).read_to_end(&mut body)?;
        let expected: [u8; 32] = read_array(&mut input)?;
        let actual = hasher.update(&body).finalize();
        ensure!(actual == expected, "the backup is damaged: hash mismatch in frame {frame_index}");
        if body.is_empty() {
            break;
        }
        consume(postcard::from_bytes(&body)?)?;
    }
    Ok(())
}

fn read_array<const LENGTH: usize>(input: &mut impl Read) -> anyhow::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    input.read_exact(&mut bytes).context("the backup is truncated or unreadable")?;
    Ok(bytes)
}

/// Creates `path`, readable only by its owner, once `write` has succeeded. Returns its length.
pub(crate) async fn write_atomically(
    path: &Path,
    write: impl AsyncFnOnce(&mut NamedTempFile) -> anyhow::Result<()>,
) -> anyhow::Result<u64> {
    let result = async {
        let path = blindcast_process::files::resolve_output_path(path)?;
        let directory = path.parent().context("the path names no file")?;
        let mut file = NamedTempFile::new_in(directory)?;
        write(&mut file).await?;
        file.as_file().sync_all()?;
        let length = file.persist(&path)?.metadata()?.len();
        sync_directory(directory)?;
        anyhow::Ok(length)
    };
    result.await.with_context(|| format!("cannot write {}", path.display()))
}
