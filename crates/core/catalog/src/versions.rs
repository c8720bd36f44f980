//! Keeps an owner's late request from undoing a later command that changed nothing.
//!
//! A stalled connection can deliver a request minutes after its sender has given up. Each one is
//! conditional on the state that its sender saw, so a command that confirms that state, such as a
//! repeated upload or deletion, must change something. See `journal/late-requests.md`.

use std::time::Duration;

use blindcast_format::{MerkleRoot, PublicKey, TitleId};

use crate::{
    Command, LeaseId, Outcome, Rejection,
    history::has_version,
    schema::{ReleasedLeases, TitleVersions, Titles, Tombstones},
    table::{StorageResult, WriteTables},
    transaction::{ApplyResult, Transaction},
};

/// Exceeds the uploads that a member ends while TCP retransmits one request.
const MAX_RELEASED_LEASE_COUNT: usize = 256;

impl<T: WriteTables> Transaction<'_, T> {
    fn raise_title_version(&mut self, scope: (PublicKey, TitleId)) -> StorageResult<()> {
        let version = self.tables.get::<TitleVersions>(&scope)?.unwrap_or(0);
        self.tables.insert::<TitleVersions>(scope, version + 1)
    }

    /// Deletions, also the operator's, are conditional on this time.
    fn increment_update_time(&mut self, title: TitleId) -> StorageResult<()> {
        let Some(mut record) = self.tables.get::<Titles>(&title)? else { return Ok(()) };
        record.updated += Duration::from_micros(1);
        self.tables.insert::<Titles>(title, record)
    }

    /// For a command after which its sender expects the title to exist.
    pub(crate) fn void_pending_deletions(&mut self, title: TitleId) -> StorageResult<()> {
        if has_version(self.tables, 6)? { self.increment_update_time(title) } else { Ok(()) }
    }

    pub(crate) fn affirm_title(
        &mut self,
        owner: PublicKey,
        title: TitleId,
        root: MerkleRoot,
    ) -> ApplyResult<Outcome> {
        self.authorize_upload(owner, title)?;
        let record = self.tables.get::<Titles>(&title)?;
        if record.is_none_or(|record| record.revisions.last() != Some(&root)) {
            return Err(Rejection::ParentMismatch { title }.into());
        }
        self.increment_update_time(title)?;
        self.raise_title_version((owner, title))?;
        Ok(Outcome::Committed { root, is_new: false })
    }

    /// Returns whether `owner` has already deleted `title`, which the command then confirms.
    pub(crate) fn affirm_deletion(
        &mut self,
        owner: PublicKey,
        title: TitleId,
    ) -> StorageResult<bool> {
        let is_repeat = has_version(self.tables, 6)?
            && self.tables.get::<Titles>(&title)?.is_none()
            && self.tables.get::<Tombstones>(&(owner, title))?.is_some();
        if is_repeat {
            self.raise_title_version((owner, title))?;
        }
        Ok(is_repeat)
    }

    pub(crate) fn check_title_version(&self, command: &Command, expected: u64) -> ApplyResult {
        let scope @ (_, title) = match *command {
            Command::CommitRevision { owner, ref revision, .. } => {
                (owner, revision.get_header().get_title_id())
            }
            // It has no effect on a live title, and may repeat the one that restored it.
            Command::Undelete { title, .. } if self.tables.get::<Titles>(&title)?.is_some() => {
                return Ok(());
            }
            Command::Undelete { owner, title, .. } => (owner, title),
            _ => {
                let reason = "only a commit or an undeletion has a title version".to_owned();
                return Err(Rejection::Invalid { reason }.into());
            }
        };
        if self.tables.get::<TitleVersions>(&scope)?.unwrap_or(0) != expected {
            return Err(Rejection::ParentMismatch { title }.into());
        }
        Ok(())
    }

    /// Also for a lease that does not exist, because its first reservation may be the late one.
    pub(crate) fn record_release(&mut self, owner: PublicKey, lease: LeaseId) -> StorageResult<()> {
        let mut leases = self.tables.get::<ReleasedLeases>(&owner)?.unwrap_or_default();
        if !has_version(self.tables, 6)? || leases.contains(&lease) {
            return Ok(());
        }
        leases.push(lease);
        leases.drain(..leases.len().saturating_sub(MAX_RELEASED_LEASE_COUNT));
        self.tables.insert::<ReleasedLeases>(owner, leases)
    }

    pub(crate) fn check_lease_is_unreleased(
        &self,
        owner: PublicKey,
        lease: LeaseId,
    ) -> ApplyResult {
        if self.tables.get::<ReleasedLeases>(&owner)?.is_some_and(|leases| leases.contains(&lease))
        {
            let reason = format!("lease {:x} has been released", lease.0);
            return Err(Rejection::Invalid { reason }.into());
        }
        Ok(())
    }
}
