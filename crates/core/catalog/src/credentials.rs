//! The tickets and delegations that existed while their owner was a member.
//!
//! A signature has no date, so only the log can tell them from those that a stolen key signs
//! later. See `journal/credential-registration.md`.

use std::time::Duration;

use blindcast_format::PublicKey;
use blindcast_protocol::{
    WallTime,
    session::{AccessDenial, CredentialId},
};

use crate::{
    Rejection,
    allowances::AccessRow,
    conflicts::compute_head_time,
    history::has_version,
    schema::{CredentialEntryTimes, Credentials, RestrictedOwners, RevokedCredentials},
    table::{ReadTables, StorageResult, WriteTables},
    transaction::{ApplyResult, Transaction},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CredentialStatus {
    Registered,
    /// Valid until its owner is restricted.
    Unregistered,
    /// Unregistered, and its owner is restricted.
    Refused,
}

pub(crate) fn read_credential_status(
    tables: &impl ReadTables,
    CredentialId { owner, digest }: CredentialId,
) -> StorageResult<CredentialStatus> {
    Ok(if tables.get::<Credentials>(&(owner, digest))?.is_some() {
        CredentialStatus::Registered
    } else if tables.get::<RestrictedOwners>(&owner)?.is_some() {
        CredentialStatus::Refused
    } else {
        CredentialStatus::Unregistered
    })
}

impl<T: WriteTables> Transaction<'_, T> {
    pub(crate) fn register_credential(&mut self, id: CredentialId) -> ApplyResult {
        match read_credential_status(self.tables, id)? {
            CredentialStatus::Registered => Ok(()),
            CredentialStatus::Unregistered => {
                self.add_access_row(id.owner, AccessRow::Link)?;
                // A clock that is behind must not date it before an earlier command.
                let mut time = self.wall_time;
                if has_version(self.tables, 6)? {
                    time = compute_head_time(self.tables, time)?.unwrap_or(time);
                }
                if time != self.wall_time {
                    self.tables
                        .insert::<CredentialEntryTimes>((id.owner, id.digest), self.wall_time)?;
                }
                Ok(self.tables.insert::<Credentials>((id.owner, id.digest), time)?)
            }
            CredentialStatus::Refused => Err(Rejection::NotEnrolled { owner: id.owner }.into()),
        }
    }

    /// `issued` is the operator's time. The period ends at the earlier of that and the entry's.
    pub(crate) fn restrict_owner(
        &mut self,
        owner: PublicKey,
        revoked_period: Option<Duration>,
        issued: WallTime,
    ) -> StorageResult<()> {
        if self.tables.get::<RestrictedOwners>(&owner)?.is_none() {
            self.tables.insert::<RestrictedOwners>(owner, ())?;
            self.record_denial(AccessDenial::UnregisteredCredentials(owner))?;
        }
        let Some(revoked_period) = revoked_period else { return Ok(()) };
        for (digest, registration_time) in self.tables.list_prefix::<Credentials, _, _>(owner)? {
            let mut time = registration_time;
            // A head's time that is over a period ahead of both clocks stems from a wrong clock.
            if time > self.wall_time.max(issued) + revoked_period {
                time = self.tables.get::<CredentialEntryTimes>(&(owner, digest))?.unwrap_or(time);
            }
            if time + revoked_period >= self.wall_time.min(issued) {
                self.tables.remove::<Credentials>(&(owner, digest))?;
                if self.has_term()? {
                    self.tables.insert::<RevokedCredentials>((owner, digest), registration_time)?;
                }
                self.record_denial(AccessDenial::Credential(CredentialId { owner, digest }))?;
            }
        }
        Ok(())
    }

    /// Undoes every [`Self::restrict_owner`].
    pub(crate) fn lift_restriction(&mut self, owner: PublicKey) -> StorageResult<()> {
        for (digest, time) in self.tables.list_prefix::<RevokedCredentials, _, _>(owner)? {
            self.tables.remove::<RevokedCredentials>(&(owner, digest))?;
            self.tables.insert::<Credentials>((owner, digest), time)?;
        }
        self.tables.remove::<RestrictedOwners>(&owner)
    }
}
