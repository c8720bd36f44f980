//! Compares the position that an archive node reports with the catalog, and logs the result.

use anyhow::Context;
use blindcast_catalog::{
    CatalogNode, CatalogView, Command, Comparison, Conflict, Head,
    schema::{Conflicts, SigningKeys, UncomparedArchives},
    table::ReadTables,
};
use blindcast_format::PublicKey;
use blindcast_protocol::archive::{LogPosition, PositionProof};

use crate::{Secret, raft::Replica, raft_types::hash_entry};

/// Returns the conflict of archive `key` at `position`, if it has one. Pass a read barrier first.
pub(super) async fn find_conflict(
    replica: &Replica,
    key: PublicKey,
    position: Option<LogPosition>,
    has_conflicted: bool,
) -> anyhow::Result<Option<Conflict>> {
    let Some(position) = position else { return Ok(None) };
    let version = replica.store.catalog.get_version();
    let own = version.tables.read_position()?.context("the router has no catalog")?;
    let mut head = Head::from_log_position(&position);
    // Only its last entry identifies a log without terms. Once that is purged, a refusal stays.
    if position.last_command.is_none() && position.has_same_history(&own) {
        let is_equal = compare_entry(replica, &position).await?;
        if !is_equal.unwrap_or(position.index <= own.index && !has_conflicted) {
            head = head.to_diverged();
        }
    }
    let comparison = version.tables.read_summary()?.compare_archive(key, head, position.history);
    if comparison != Comparison::Conflicting {
        return Ok(None);
    }
    // Whoever has the archive token can invent a position.
    let secret = &replica.config.cluster_secret;
    let recorded_keys = version.tables.list_all::<SigningKeys>()?.into_iter().map(|(key, ())| key);
    let mut signers = recorded_keys.chain([secret.to_position_key().get_public_key()]);
    let is_signed =
        signers.any(|signer| position.is_signed_by(signer)) || has_valid_mac(position, secret);
    // The poll has the node's own signature, which suffices if the operator relies on that node.
    let catalog = &replica.store.catalog;
    let is_approved = catalog.get_approved_copy_count(key) > 0
        && catalog.get_archive(key).is_some_and(|archive| !archive.is_retired);
    let is_authentic = position.cluster == own.cluster && (is_signed || is_approved);
    Ok(Some(Conflict { head: Some(head), is_authentic }))
}

/// Commits the result of [`find_conflict`], unless the catalog has it.
pub(super) async fn record_comparison(
    replica: &Replica,
    key: PublicKey,
    conflict: Option<Conflict>,
) -> anyhow::Result<()> {
    let (node, version) = (CatalogNode::Archive(key), replica.store.catalog.get_version());
    let is_new = match (version.tables.get::<Conflicts>(&node)?, conflict) {
        (None, None) => version.tables.get::<UncomparedArchives>(&key)?.is_some(),
        (Some(recorded), Some(conflict)) => conflict.is_authentic && conflict != recorded,
        _ => true,
    };
    drop(version);
    if is_new {
        replica.propose(Command::RecordComparison { node, conflict }).await?;
    }
    Ok(())
}

/// Compares the entry at `position` with the local one. Returns `None` if either is purged.
pub(super) async fn compare_entry(
    replica: &Replica,
    position: &LogPosition,
) -> anyhow::Result<Option<bool>> {
    let entry = replica.store.log.read_batch(position.index..=position.index).await?.pop();
    let hashes = entry.as_ref().map(hash_entry).zip(position.entry_hash);
    Ok(hashes.map(|(own, archived)| own == archived))
}

/// Returns the proof of 0.3.0, which an archive has until its first file after the upgrade.
pub(super) fn compute_mac(position: LogPosition, secret: &Secret) -> [u8; 16] {
    let key = blake3::derive_key("blindcast v3 log position", secret.as_bytes());
    let hash = blake3::keyed_hash(&key, position.without_proof().to_text().as_bytes());
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

fn has_valid_mac(position: LogPosition, secret: &Secret) -> bool {
    // The comparison of hashes takes constant time.
    matches!(position.proof, PositionProof::Mac(mac)
        if blake3::hash(&mac) == blake3::hash(&compute_mac(position, secret)))
}
