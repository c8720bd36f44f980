//! Command dispatch, and the commands for the cluster, its members, routers and archives.

use blindcast_format::{PublicKey, TitleId};
use blindcast_protocol::{WallTime, invitation::Invitation, session::AccessDenial};

use crate::{
    Archive, CatalogNode, CatalogTime, Change, Cluster, Command, Member, Outcome, Rejection,
    RetentionHold, RouterRecord,
    conflicts::is_deletion_suspended,
    history::{COLLECTED_SERIAL_COUNT, has_version},
    hold_deleted_titles,
    schema::{
        ApprovedArchives, Archives, Clusters, FormerOwners, LoggedVersion, Members,
        OperatorDeletions, RedundantArchives, RemovedRouters, RestrictedOwners, RetentionHolds,
        RevokedTokens, Routers, Takedowns, Titles, UncomparedArchives, UnknownSerials,
        UsedInvitations,
    },
    serials::record_removal,
    table::{StorageResult, WriteTables},
    transaction::{Applied, ApplyResult, Transaction, check_limit},
};

/// Bytes of a member's name or a router's address.
pub const MAX_TEXT_LENGTH: usize = 512;

/// Applies `command`. `wall_time` is in the log entry, so it is the same on every replica.
pub fn apply(
    tables: &mut impl WriteTables,
    wall_time: WallTime,
    command: &Command,
) -> StorageResult<Applied> {
    Transaction::run(tables, wall_time, |transaction| transaction.dispatch(command))
}

impl<T: WriteTables> Transaction<'_, T> {
    fn dispatch(&mut self, command: &Command) -> ApplyResult<Outcome> {
        let was_migrated = self.is_migrated();
        match command.get_schema_version() {
            Some(1) if self.is_migrated() => {
                let reason = "a version 1 command in a migrated catalog".into();
                return Err(Rejection::Invalid { reason }.into());
            }
            Some(2) => self.migrate_schema()?,
            _ => {}
        }
        match *command {
            Command::SetCluster(cluster) => self.set_cluster(cluster)?,
            Command::SetMember { key, ref name, quota_bytes } => {
                self.enroll_member(key, name, quota_bytes)?;
            }
            Command::Join { key, ref invitation } => self.accept_invitation(key, invitation)?,
            Command::RemoveMember { key } => {
                self.update_member(key, |member| member.is_enrolled = false)?;
                self.tables.remove::<RestrictedOwners>(&key)?;
            }
            Command::RemoveAndRestrictMember { key, revoked_period } => {
                self.update_member(key, |member| member.is_enrolled = false)?;
                self.restrict_owner(key, revoked_period, self.wall_time)?;
            }
            Command::RemoveMemberAndRevoke { key, issued, period } => {
                self.update_member(key, |member| member.is_enrolled = false)?;
                self.restrict_owner(key, Some(period), issued)?;
            }
            Command::RaiseSchemaVersion { version } => {
                if !has_version(self.tables, 6)? {
                    self.approve_enrolled_archives()?;
                }
                if !has_version(self.tables, version)? {
                    self.tables.insert::<LoggedVersion>((), version)?;
                }
            }
            Command::RegisterCredential(id) => self.register_credential(id)?,
            Command::RevokeToken { digest } => {
                if self.has_term()? && self.tables.get::<RevokedTokens>(&digest)?.is_none() {
                    self.record_denial(AccessDenial::Token(digest))?;
                }
                self.tables.insert::<RevokedTokens>(digest, ())?;
            }
            Command::SetRouter(ref router) => self.set_router(router)?,
            Command::RemoveRouter { id } => {
                if self.tables.list_all::<Routers>()?.iter().all(|(other, _)| *other == id) {
                    let reason = format!("router {} is the only router", id.0);
                    return Err(Rejection::Invalid { reason }.into());
                }
                self.exclude_router(id)?;
                self.tables.remove::<Routers>(&id)?;
                self.tables.insert::<RemovedRouters>(id, ())?;
                self.changes.push(Change::RoutersChanged);
            }
            Command::AllowRouter { id } => {
                self.tables.remove::<RemovedRouters>(&id)?;
                self.readmit_node(CatalogNode::Router(id))?;
            }
            Command::Reserve { owner, lease, title, duration, ref packs } => {
                return self.reserve(owner, lease, title, duration, packs, 0);
            }
            Command::AdmitUpload {
                owner,
                lease,
                title,
                duration,
                ref packs,
                planned_bytes,
                max_total_bytes,
            } => {
                let booked_bytes =
                    self.check_space((owner, title), packs, planned_bytes, max_total_bytes)?;
                return self.reserve(owner, lease, title, duration, packs, booked_bytes);
            }
            Command::Release { owner, lease } => {
                self.end_lease(owner, lease)?;
                self.record_release(owner, lease)?;
            }
            Command::ReleaseSaved { owner, lease, title, root } => {
                self.end_lease(owner, lease)?;
                self.record_release(owner, lease)?;
                self.confirm_root((owner, title), root)?;
            }
            Command::AffirmTitle { owner, title, root } => {
                return self.affirm_title(owner, title, root);
            }
            Command::VoidDeletions { requester, title } => {
                self.authorize_change(requester, title)?;
                self.void_pending_deletions(title)?;
            }
            Command::RegisterLink { requester, title, credential } => {
                self.authorize_change(requester, title)?;
                self.register_credential(credential)?;
                self.void_pending_deletions(title)?;
            }
            Command::RecordRepair { owner, title, fingerprint } => {
                self.record_repair(owner, title, fingerprint)?;
            }
            Command::RemoveDuplicates { owner, title, ref packs } => {
                self.remove_duplicates(owner, title, packs)?;
            }
            Command::IfTitleVersion { version, ref command } => {
                self.check_title_version(command, version)?;
                return self.dispatch(command);
            }
            Command::Commit { owner, lease, ref revision } => {
                let outcome = self.commit(owner, revision, |this| this.check_parent(revision))?;
                self.end_lease(owner, lease)?;
                return Ok(outcome);
            }
            Command::CommitRevision { owner, lease, ref revision, is_parent_live } => {
                let outcome = self.commit(owner, revision, |this| {
                    this.check_liveness(revision, is_parent_live)?;
                    this.check_parent(revision)
                })?;
                self.release_unsaved_packs(owner, lease)?;
                return Ok(outcome);
            }
            Command::RelocateRevision { owner, lease, expected_number, ref revision } => {
                return self.relocate_revision(owner, lease, expected_number, revision);
            }
            Command::BeginTerm { term_id, serial_gap, is_rollback_possible } => {
                self.begin_term(term_id, serial_gap, is_rollback_possible)?;
                if !was_migrated {
                    self.end_first_upload_leases()?;
                }
            }
            Command::SetArchiveComparedV4 { key } => {
                self.tables.remove::<UncomparedArchives>(&key)?;
            }
            Command::ConfirmHistory => {
                self.confirm_history()?;
                self.exclude_checkpoints(WallTime::default())?;
            }
            Command::DiscardCheckpoint(checkpoint) => self.discard_checkpoint(checkpoint)?,
            Command::DeleteTitleVersion { requester, title, updated } => {
                if !self.affirm_deletion(requester, title)? {
                    self.delete_title(requester, title, updated)?;
                }
            }
            Command::Undelete { owner, title, root, ref headers } => {
                self.undelete_title((owner, title), root, headers)?;
            }
            Command::Revoke { requester, title, target } => {
                self.revoke(requester, title, target)?;
            }
            Command::SetTakedown { title, is_taken_down: true } => {
                self.check_title_is_known(title)?;
                self.void_pending_deletions(title)?;
                if self.tables.get::<Takedowns>(&title)?.is_none() {
                    self.tables.insert::<Takedowns>(title, ())?;
                    self.record_denial(AccessDenial::Title(title))?;
                }
            }
            Command::SetTakedown { title, is_taken_down: false } => {
                // A takedown outlives its title.
                if self.tables.get::<Takedowns>(&title)?.is_none() {
                    self.check_title_is_known(title)?;
                }
                self.void_pending_deletions(title)?;
                self.tables.remove::<Takedowns>(&title)?;
                for (root, ()) in self.tables.list_prefix::<OperatorDeletions, _, _>(title)? {
                    self.tables.remove::<OperatorDeletions>(&(title, root))?;
                }
            }
            Command::SaveTicketNote { owner, title, ticket, ref ciphertext } => {
                self.save_ticket_note(owner, title, ticket, ciphertext)?;
            }
            Command::AdvanceClock { time } => self.advance_clock(time)?,
            Command::EnrollArchive { key, ref name } => {
                check_limit("archive name length", name.len(), MAX_TEXT_LENGTH)?;
                let archive = self.tables.get::<Archives>(&key)?.unwrap_or_default();
                if archive.is_retired {
                    return Err(Rejection::ArchiveRetired { key }.into());
                }
                self.purge_final_deletions()?;
                self.set_archive(key, Archive { name: name.clone(), ..archive })?;
            }
            Command::SetArchiveConflictV4 { key, is_conflicting } => {
                self.set_conflict_v4(key, is_conflicting)?;
            }
            Command::RecordSigningKey { key } => self.record_signing_key(key)?,
            Command::SetCheckpointKey { key } => self.set_checkpoint_key(key)?,
            Command::RecordComparison { node, conflict } => {
                self.record_comparison(node, conflict)?
            }
            Command::SetAwaitedRouters { ref urls } => self.set_awaited_routers(urls)?,
            Command::DiscardHistory { position } => {
                self.exclude_checkpoints(self.find_latest_conflict_time()?)?;
                self.discard_history(position)?;
            }
            Command::RetireArchive { key } => self.retire_archive(key)?,
            Command::ExcludeArchive { key } => {
                self.retire_archive(key)?;
                self.exclude_checkpoints(self.find_latest_conflict_time()?)?;
                self.exclude_node(CatalogNode::Archive(key))?;
            }
            Command::SetArchiveRedundancy { key, is_redundant } => {
                self.read_archive(key)?;
                match is_redundant {
                    true => self.tables.insert::<RedundantArchives>(key, ())?,
                    false => self.tables.remove::<RedundantArchives>(&key)?,
                }
                self.changes.push(Change::ArchivesChanged);
            }
            Command::SetArchiveApproval { key, is_approved } => {
                self.read_archive(key)?;
                if is_approved {
                    self.tables.insert::<ApprovedArchives>(key, ())?;
                } else {
                    self.tables.remove::<ApprovedArchives>(&key)?;
                    self.tables.remove::<RedundantArchives>(&key)?;
                }
                self.changes.push(Change::ArchivesChanged);
            }
            Command::AllowArchive { key } => {
                let archive = self.read_archive(key)?;
                if self.has_term()? {
                    self.readmit_node(CatalogNode::Archive(key))?;
                    self.set_enrollment_v4(key, Archive { is_retired: false, ..archive })?;
                } else if archive.is_retired {
                    self.tables.remove::<Archives>(&key)?;
                }
            }
            Command::CommitV1 { owner, lease, expected_revision_count, ref revision } => {
                let outcome = self.commit(owner, revision, |this| {
                    this.check_revision_count(revision, expected_revision_count)
                })?;
                self.end_lease(owner, lease)?;
                return Ok(outcome);
            }
            Command::DeleteTitleV1 { requester, title } => {
                self.delete_title_v1(requester, title)?
            }
            Command::ExpireLeasesV1 => self.expire_leases(CatalogTime(self.wall_time.0))?,
            Command::CollectUnknownPacks => {
                if is_deletion_suspended(self.tables)? {
                    let reason = "an archive node or a router has confirmed commands, or may have, \
                                  that saved the unknown packs";
                    return Err(Rejection::Invalid { reason: reason.to_owned() }.into());
                }
                if self.has_term()? {
                    self.skip_serials(COLLECTED_SERIAL_COUNT)?;
                }
                for (start, end) in self.tables.list_all::<UnknownSerials>()? {
                    self.tables.remove::<UnknownSerials>(&start)?;
                    if self.is_migrated() {
                        record_removal(self.tables, start.0..end.0)?;
                    }
                }
                for (number, _) in self.tables.list_all::<RetentionHolds>()? {
                    self.tables.insert::<RetentionHolds>(number, RetentionHold::AwaitsArchive)?;
                }
                self.changes.push(Change::Reset);
            }
        }
        Ok(Outcome::Done)
    }

    /// Accepts a live or deleted title.
    fn check_title_is_known(&self, title: TitleId) -> ApplyResult {
        if self.tables.list_prefix::<FormerOwners, _, _>(title)?.is_empty() {
            self.tables.get::<Titles>(&title)?.ok_or(Rejection::TitleNotFound { title })?;
        }
        Ok(())
    }

    fn set_cluster(&mut self, cluster: Cluster) -> ApplyResult {
        match self.tables.get::<Clusters>(&())? {
            None => self.migrate_schema()?,
            Some(current) if current.id == cluster.id => {}
            Some(_) => return Err(Rejection::ClusterMismatch.into()),
        }
        Ok(self.tables.insert::<Clusters>((), cluster)?)
    }

    fn enroll_member(&mut self, key: PublicKey, name: &str, quota_bytes: u64) -> ApplyResult {
        check_limit("member name length", name.len(), MAX_TEXT_LENGTH)?;
        self.lift_restriction(key)?;
        Ok(self.update_member(key, |member| {
            *member = Member { name: name.into(), quota_bytes, is_enrolled: true, ..*member };
        })?)
    }

    fn accept_invitation(&mut self, key: PublicKey, invitation: &Invitation) -> ApplyResult {
        match self.tables.get::<Members>(&key)? {
            Some(member) if member.is_enrolled => return Ok(()),
            None if self.tables.get::<RestrictedOwners>(&key)?.is_none() => {}
            // The key may be stolen, so only the operator can end the freeze of its titles.
            _ => return Err(Rejection::NotEnrolled { owner: key }.into()),
        }
        if self.tables.get::<UsedInvitations>(&invitation.id)?.is_some() {
            return Err(Rejection::InvitationUsed.into());
        }
        self.enroll_member(key, &invitation.name, invitation.quota_bytes)?;
        Ok(self.tables.insert::<UsedInvitations>(invitation.id, ())?)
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

    pub(crate) fn read_archive(&self, key: PublicKey) -> ApplyResult<Archive> {
        Ok(self.tables.get::<Archives>(&key)?.ok_or(Rejection::ArchiveNotFound { key })?)
    }

    /// Earlier versions needed no approval, so these archives may have the only copies already.
    fn approve_enrolled_archives(&mut self) -> StorageResult<()> {
        for (key, archive) in self.tables.list_all::<Archives>()? {
            if !archive.is_retired {
                self.tables.insert::<ApprovedArchives>(key, ())?;
                self.changes.push(Change::ArchivesChanged);
            }
        }
        Ok(())
    }

    fn retire_archive(&mut self, key: PublicKey) -> ApplyResult {
        let archive = self.read_archive(key)?;
        if self.has_term()? {
            self.record_retirement_v4(key, &archive)?;
            hold_deleted_titles(self.tables, RetentionHold::AwaitsArchive)?;
        }
        self.set_archive(key, Archive { is_retired: true, ..archive })?;
        Ok(self.tables.remove::<UncomparedArchives>(&key)?)
    }

    pub(crate) fn set_archive(&mut self, key: PublicKey, archive: Archive) -> StorageResult<()> {
        if self.tables.get::<Archives>(&key)?.as_ref() != Some(&archive) {
            self.tables.insert::<Archives>(key, archive)?;
            self.changes.push(Change::ArchivesChanged);
        }
        Ok(())
    }
}
