//! Limits on what a member adds to the catalog, which its quota of pack bytes does not bound.
//!
//! Only what was added under schema version 6 counts for a member, and only additions are refused,
//! so earlier titles open, and can be repaired and restored. See `journal/catalog-allowances.md`.

use blindcast_format::{PublicKey, TitleId};
use blindcast_protocol::owner::MAX_RESPONSE_LENGTH;

use crate::{
    Member,
    history::has_version,
    schema::{CatalogUsages, Members, UsageRow},
    table::{ReadTables, StorageResult, WriteTables},
    titles::visit_revisions,
    transaction::{ApplyResult, Transaction, check_limit},
};

/// `Revision::get_catalog_length` of all revisions of a title, which an upload's lookup loads at once.
pub const MAX_TITLE_MANIFEST_LENGTH: u64 = 256 << 20;

/// Bytes of quota for each byte of manifests. A film's manifest is about a 2,500th of its length.
const QUOTA_BYTES_PER_MANIFEST_BYTE: u64 = 256;

/// Packs that any member may have, which covers the short packs of a small cluster.
const BASE_PACK_COUNT: u64 = 1 << 16;

/// Bytes of quota for each further pack. Packs have over 1 MiB, and deleted ones count too.
const QUOTA_BYTES_PER_PACK: u64 = 512 << 10;

/// The rows that outlast a title's purge. Each kind has its own limit, so that neither links nor a
/// delegate can keep an owner from revoking.
#[derive(Clone, Copy)]
pub(crate) enum AccessRow {
    Link,
    Revocation,
    DelegatedRevocation,
}

/// Returns the limit of packs, and of each `AccessRow`.
fn get_row_limit(member: &Member) -> usize {
    (BASE_PACK_COUNT + member.quota_bytes / QUOTA_BYTES_PER_PACK) as usize
}

fn get_manifest_limit(member: &Member) -> u64 {
    MAX_TITLE_MANIFEST_LENGTH + member.quota_bytes / QUOTA_BYTES_PER_MANIFEST_BYTE
}

pub(crate) fn read_free_manifest_length(
    tables: &impl ReadTables,
    owner: PublicKey,
) -> StorageResult<u64> {
    let member = tables.get::<Members>(&owner)?.unwrap_or_default();
    let usage = tables.get::<CatalogUsages>(&owner)?.unwrap_or_default();
    Ok(get_manifest_limit(&member).saturating_sub(usage.manifest_length))
}

impl<T: WriteTables> Transaction<'_, T> {
    pub(crate) fn update_usage(
        &mut self,
        owner: PublicKey,
        update: impl FnOnce(&mut UsageRow),
    ) -> StorageResult<()> {
        if !has_version(self.tables, 6)? {
            return Ok(());
        }
        let mut usage = self.tables.get::<CatalogUsages>(&owner)?.unwrap_or_default();
        update(&mut usage);
        self.tables.insert::<CatalogUsages>(owner, usage)
    }

    pub(crate) fn check_pack_allowance(
        &self,
        owner: PublicKey,
        member: &Member,
        added_count: u64,
    ) -> ApplyResult {
        if added_count > 0 && has_version(self.tables, 6)? {
            let usage = self.tables.get::<CatalogUsages>(&owner)?.unwrap_or_default();
            let name = "the pack count of your live and deleted titles";
            check_limit(name, (usage.pack_count + added_count) as usize, get_row_limit(member))?;
        }
        Ok(())
    }

    /// Counts a further row of `owner`, or fails without a change.
    pub(crate) fn add_access_row(&mut self, owner: PublicKey, kind: AccessRow) -> ApplyResult {
        let member = self.tables.get::<Members>(&owner)?.unwrap_or_default();
        let usage = self.tables.get::<CatalogUsages>(&owner)?.unwrap_or_default();
        let name = match kind {
            AccessRow::Link => "the count of the owner's links",
            AccessRow::Revocation => "the count of the owner's revocations",
            AccessRow::DelegatedRevocation => {
                "the count of the owner's revoked rentals and screeners"
            }
        };
        let count = usage.access_row_counts[kind as usize] as usize + 1;
        check_limit(name, count, get_row_limit(&member))?;
        Ok(self.update_usage(owner, |usage| usage.access_row_counts[kind as usize] += 1)?)
    }

    /// Replaces `previous_length` of the owner's ticket notes by `length`, or fails without a change.
    pub(crate) fn update_note_length(
        &mut self,
        owner: PublicKey,
        previous_length: usize,
        length: usize,
    ) -> ApplyResult {
        if length > previous_length && has_version(self.tables, 6)? {
            let free_length = read_free_manifest_length(self.tables, owner)?;
            let name = "beside your manifests, the screener description length";
            check_limit(name, length - previous_length, free_length as usize)?;
        }
        Ok(self.update_usage(owner, |usage| {
            usage.manifest_length =
                (usage.manifest_length + length as u64).saturating_sub(previous_length as u64);
        })?)
    }

    /// Checks that `title` and its owner have room for a revision of `added_length`.
    pub(crate) fn check_manifest_allowance(
        &self,
        (owner, title): (PublicKey, TitleId),
        member: &Member,
        added_length: u64,
    ) -> ApplyResult {
        if has_version(self.tables, 6)? {
            let usage = self.tables.get::<CatalogUsages>(&owner)?.unwrap_or_default();
            let name = "the manifest length of your live and deleted titles";
            let length = usage.manifest_length + added_length;
            check_limit(name, length as usize, get_manifest_limit(member) as usize)?;
        }
        self.check_title_length(title, added_length, MAX_TITLE_MANIFEST_LENGTH as usize)
    }

    /// A repair lengthens manifests too, and is refused only where no upload could look the title up.
    pub(crate) fn check_relocated_length(&self, title: TitleId, added_length: u64) -> ApplyResult {
        self.check_title_length(title, added_length, MAX_RESPONSE_LENGTH)
    }

    fn check_title_length(&self, title: TitleId, added_length: u64, limit: usize) -> ApplyResult {
        if has_version(self.tables, 6)? {
            let mut length = added_length;
            visit_revisions(self.tables, title, |saved| length += saved.get_catalog_length())?;
            check_limit("the manifest length of the title's revisions", length as usize, limit)?;
        }
        Ok(())
    }
}
