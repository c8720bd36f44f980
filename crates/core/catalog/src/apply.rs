//! Command dispatch, and the commands for the cluster, its members and its routers.

use blindcast_format::{PackSerial, PublicKey};
use blindcast_protocol::Timestamp;

use crate::{
    Change, Cluster, Command, Member, Outcome, Rejection, RouterRecord, check_title_version,
    schema::{
        Clusters, CounterRow, Counters, Members, PackRow, Packs, RemovedRouters, Routers,
        Takedowns, Titles, UnknownSerials,
    },
    table::{StorageError, StorageResult, WriteTables},
};

/// Bytes of a member's name or a router's address.
const MAX_TEXT_LENGTH: usize = 512;

#[derive(Debug)]
pub struct Applied {
    pub result: Result<Outcome, Rejection>,
    pub changes: Vec<Change>,
}

/// Applies `command`. `now` is the time in the log entry, which is the same on every replica.
pub fn apply(
    tables: &mut impl WriteTables,
    now: Timestamp,
    command: &Command,
) -> StorageResult<Applied> {
    Transaction::run(tables, now, |transaction| transaction.dispatch(command))
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ApplyError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

pub(crate) type ApplyResult<T = ()> = Result<T, ApplyError>;

/// One command in progress. Its methods finish every check before their first write.
pub(crate) struct Transaction<'a, T> {
    pub(crate) tables: &'a mut T,
    pub(crate) now: Timestamp,
    pub(crate) counters: CounterRow,
    pub(crate) changes: Vec<Change>,
}

impl<'a, T: WriteTables> Transaction<'a, T> {
    pub(crate) fn run(
        tables: &'a mut T,
        now: Timestamp,
        operation: impl FnOnce(&mut Self) -> ApplyResult<Outcome>,
    ) -> StorageResult<Applied> {
        let counters = tables.get::<Counters>(&())?.unwrap_or_default();
        let mut transaction = Self { tables, now, counters, changes: Vec::new() };
        let result = match operation(&mut transaction) {
            Ok(outcome) => {
                transaction.tables.insert::<Counters>((), transaction.counters)?;
                Ok(outcome)
            }
            Err(ApplyError::Rejected(rejection)) => Err(rejection),
            Err(ApplyError::Storage(error)) => return Err(error),
        };
        Ok(Applied { result, changes: transaction.changes })
    }

    fn dispatch(&mut self, command: &Command) -> ApplyResult<Outcome> {
        match *command {
            Command::SetCluster(cluster) => self.set_cluster(cluster)?,
            Command::SetMember { key, ref name, quota_bytes } => {
                check_limit("member name length", name.len(), MAX_TEXT_LENGTH)?;
                self.update_member(key, |member| {
                    member.name.clone_from(name);
                    member.quota_bytes = quota_bytes;
                    member.is_enrolled = true;
                })?;
            }
            Command::RemoveMember { key } => {
                self.update_member(key, |member| member.is_enrolled = false)?;
            }
            Command::SetRouter(ref router) => self.set_router(router)?,
            Command::RemoveRouter { id } => {
                if self.tables.list_all::<Routers>()?.iter().all(|(other, _)| *other == id) {
                    let reason = format!("router {} is the only router", id.0);
                    return Err(Rejection::Invalid { reason }.into());
                }
                self.tables.remove::<Routers>(&id)?;
                self.tables.insert::<RemovedRouters>(id, ())?;
                self.changes.push(Change::RoutersChanged);
            }
            Command::AllowRouter { id } => self.tables.remove::<RemovedRouters>(&id)?,
            Command::Reserve { owner, lease, title, duration, ref packs } => {
                return self.reserve(owner, lease, title, duration, packs);
            }
            Command::Release { owner, lease } => self.end_lease(owner, lease)?,
            Command::Commit { owner, lease, expected_revision_count, ref revision } => {
                return self.commit(owner, lease, expected_revision_count, revision);
            }
            Command::DeleteTitle { requester, title } => self.delete_title(requester, title)?,
            Command::DeleteTitleVersion { requester, title, updated } => {
                check_title_version(title, Some(self.authorize_title(requester, title)?), updated)?;
                self.delete_title(requester, title)?;
            }
            Command::Revoke { requester, title, target } => {
                self.revoke(requester, title, target)?;
            }
            Command::SetTakedown { title, is_taken_down: true } => {
                self.tables.get::<Titles>(&title)?.ok_or(Rejection::TitleNotFound { title })?;
                self.tables.insert::<Takedowns>(title, ())?;
            }
            Command::SetTakedown { title, is_taken_down: false } => {
                // A takedown outlives its title.
                if self.tables.get::<Takedowns>(&title)?.is_none() {
                    self.tables.get::<Titles>(&title)?.ok_or(Rejection::TitleNotFound { title })?;
                }
                self.tables.remove::<Takedowns>(&title)?;
            }
            Command::ExpireLeases => self.expire_leases()?,
            Command::CollectUnknownPacks => {
                for (start, _) in self.tables.list_all::<UnknownSerials>()? {
                    self.tables.remove::<UnknownSerials>(&start)?;
                }
                self.changes.push(Change::Reset);
            }
        }
        Ok(Outcome::Done)
    }

    fn set_cluster(&mut self, cluster: Cluster) -> ApplyResult {
        if self.tables.get::<Clusters>(&())?.is_some_and(|current| current.id != cluster.id) {
            return Err(Rejection::ClusterMismatch.into());
        }
        Ok(self.tables.insert::<Clusters>((), cluster)?)
    }

    fn set_router(&mut self, router: &RouterRecord) -> ApplyResult {
        let stun_address_length = router.stun_address.as_ref().map_or(0, String::len);
        check_limit("address length", router.url.len().max(stun_address_length), MAX_TEXT_LENGTH)?;
        if self.tables.get::<RemovedRouters>(&router.id)?.is_some() {
            return Err(Rejection::RouterRemoved { id: router.id }.into());
        }
        if self.tables.get::<Routers>(&router.id)?.as_ref() != Some(router) {
            self.tables.insert::<Routers>(router.id, router.clone())?;
            self.changes.push(Change::RoutersChanged);
        }
        Ok(())
    }

    /// Updates a member, and drops the row of a removed member that stores nothing.
    pub(crate) fn update_member(
        &mut self,
        key: PublicKey,
        update: impl FnOnce(&mut Member),
    ) -> StorageResult<()> {
        let mut member = self.tables.get::<Members>(&key)?.unwrap_or_default();
        update(&mut member);
        if member.is_enrolled || member.used_bytes > 0 {
            self.tables.insert::<Members>(key, member)
        } else {
            self.tables.remove::<Members>(&key)
        }
    }

    /// Inserts a pack under the next serial. The caller charges its owner.
    pub(crate) fn add_pack(&mut self, row: PackRow) -> StorageResult<PackSerial> {
        let totals = &mut self.counters.totals;
        let serial = PackSerial(totals.next_serial);
        totals.next_serial += 1;
        totals.pack_count += 1;
        totals.pack_bytes += u64::from(row.length);
        self.tables.insert::<Packs>(serial, row)?;
        self.changes.push(Change::PackAdded(row.to_live_pack(serial)));
        Ok(serial)
    }

    /// Removes a pack, if it is live, and credits its length to `owner`.
    pub(crate) fn remove_pack(
        &mut self,
        owner: PublicKey,
        serial: PackSerial,
    ) -> StorageResult<()> {
        let Some(row) = self.tables.get::<Packs>(&serial)? else { return Ok(()) };
        self.tables.remove::<Packs>(&serial)?;
        self.counters.totals.pack_count -= 1;
        self.counters.totals.pack_bytes -= u64::from(row.length);
        self.changes.push(Change::PackRemoved(serial));
        self.update_member(owner, |member| member.used_bytes -= u64::from(row.length))
    }
}

pub(crate) fn check_limit(name: &str, actual: usize, limit: usize) -> Result<(), Rejection> {
    if actual > limit {
        let (actual, limit) = (actual as u64, limit as u64);
        return Err(Rejection::LimitExceeded { name: name.to_owned(), actual, limit });
    }
    Ok(())
}
