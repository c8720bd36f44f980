//! `blindcast catalog verify`: checks that every saved pack would survive the loss of all browsers.
//!
//! It reads only a backup and stores, so the cluster may be running any version.

use std::{
    collections::BTreeMap,
    fs::File,
    io::BufReader,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, ensure};
use blindcast_catalog::schema::{
    Archives, Counters, PackRow, Packs, RetainedPacks, RetentionHolds,
};
use blindcast_format::{PackRef, PackSerial, TitleId};
use rustc_hash::FxHashSet;
use serde_json::json;

use super::report::Report;
use crate::{config::read_file, store::backup::read_backup};

#[derive(clap::Args)]
pub struct VerificationArguments {
    /// A current backup of the catalog
    backup: PathBuf,
    /// The directory or bucket of an archive node or native tab; repeat it for several
    #[arg(long = "store", value_name = "LOCATION", required_unless_present = "inventories")]
    stores: Vec<String>,
    /// The output of `blindcast verify-store` on another machine; repeat it for several
    #[arg(long = "inventory", value_name = "FILE")]
    inventories: Vec<PathBuf>,
    /// Do not require the packs of deleted titles, which `undelete` needs
    #[arg(long)]
    skip_deleted: bool,
}

#[derive(serde::Deserialize)]
struct Inventory {
    intact_packs: Vec<PackRef>,
}

pub(super) fn verify_packs(arguments: &VerificationArguments) -> anyhow::Result<Report> {
    let mut packs = read_saved_packs(&arguments.backup)
        .with_context(|| format!("cannot read {}", arguments.backup.display()))?;
    packs.retain(|(.., is_deleted)| !(arguments.skip_deleted && *is_deleted));
    let mut intact_packs = FxHashSet::default();
    let files =
        arguments.inventories.iter().map(|path| (path.display().to_string(), read_file(path)));
    let outputs =
        arguments.stores.iter().map(|store| (store.clone(), run_store_verification(store)));
    for (name, bytes) in files.chain(outputs) {
        let inventory: Inventory = serde_json::from_slice(&bytes?)
            .with_context(|| format!("{name} is not the output of `blindcast verify-store`"))?;
        intact_packs.extend(inventory.intact_packs);
    }
    let mut missing_counts = BTreeMap::<(bool, TitleId), u64>::new();
    for &(serial, PackRow { id, length, title, .. }, is_deleted) in &packs {
        if !intact_packs.contains(&PackRef { serial, id, length }) {
            *missing_counts.entry((is_deleted, title)).or_default() += 1;
        }
    }
    let lines = missing_counts.iter().map(|((is_deleted, title), count)| match is_deleted {
        true => format!("\n  deleted title {title}: {count} (--skip-deleted omits it)"),
        false => format!("\n  title {title}: {count}"),
    });
    ensure!(
        missing_counts.is_empty(),
        "{} of {} saved packs have no intact copy in these stores:{}",
        missing_counts.values().sum::<u64>(),
        packs.len(),
        String::from_iter(lines)
    );
    let text = format!("All {} saved packs have an intact copy in these stores.", packs.len());
    Ok(Report { text, json: json!({ "pack_count": packs.len() }) })
}

/// Returns each pack that the cluster must keep, and whether its title is deleted.
fn read_saved_packs(backup_path: &Path) -> anyhow::Result<Vec<(PackSerial, PackRow, bool)>> {
    let (mut packs, mut counters) = (Vec::new(), Vec::new());
    let (mut retained_packs, mut holds, mut has_archive) = (Vec::new(), BTreeMap::new(), false);
    read_backup(BufReader::new(File::open(backup_path)?), |batch| {
        packs.extend(batch.decode_rows::<Packs>()?);
        counters.extend(batch.decode_rows::<Counters>()?);
        retained_packs.extend(batch.decode_rows::<RetainedPacks>()?);
        holds.extend(batch.decode_rows::<RetentionHolds>()?);
        has_archive |= batch.decode_rows::<Archives>()?.iter().any(|(_, row)| !row.is_retired);
        Ok(())
    })?;
    let expected = counters.pop().unwrap_or_default().1.totals.pack_count;
    let actual = packs.len() as u64;
    ensure!(actual == expected, "the catalog is damaged: it has {actual} of {expected} packs");
    packs.retain(|(_, row)| row.revision.is_some());
    // Without an archive or a hold, tabs erase a deleted title.
    retained_packs.retain(|(_, row)| {
        has_archive || row.revision.is_some_and(|number| holds.contains_key(&number))
    });
    let live = packs.into_iter().map(|(serial, row)| (serial, row, false));
    Ok(live.chain(retained_packs.into_iter().map(|(serial, row)| (serial, row, true))).collect())
}

/// Runs the program that has the stores' formats and the S3 client.
fn run_store_verification(store: &str) -> anyhow::Result<Vec<u8>> {
    let program = std::env::current_exe()?.with_file_name("blindcast-tab");
    let mut command = Command::new(&program);
    let output = command.args(["verify-store", "--", store]).stderr(Stdio::inherit()).output();
    let output = output.with_context(|| format!("cannot run {}", program.display()))?;
    ensure!(output.status.success(), "cannot verify store {store}");
    Ok(output.stdout)
}
