//! Authorization of each request, and its translation to catalog and storage operations.

use blindcast_catalog::{
    AccessError, Command, CredentialStatus, LeaseId, LivePack, Outcome, PackReservation,
    PackStatus, Rejection, RevocationTarget, check_note_length, schema::RevisionNumber,
};
use blindcast_format::{
    Delegation, MAX_PACK_LENGTH, PackRef, PublicKey, Revision, Signed, TitleId,
};
use blindcast_protocol::{
    PeerAddress, WallTime,
    invitation::Invitation,
    owner::{
        CatalogRecord, Holders, NewPack, Request, RequestError, RequestResult, Response,
        get_spare_limit,
    },
    session::CredentialId,
    signal::Source,
};
use blindcast_router_repair::ConfirmationError;

use super::{
    action::{Action, Answer},
    authorization::{
        authorize_member, authorize_reader, authorize_title, convert_rejection, is_operator,
    },
    query,
};
use crate::{context::Context, job::Caller};

/// Decides from local state. The catalog repeats its own checks when it applies a command; those
/// here keep the unauthorized requests out of its log.
pub(super) fn plan_action(
    context: &Context,
    caller: Caller,
    request: &Request,
) -> Result<Action, RequestError> {
    let key = caller.key;
    let command = match *request {
        Request::PrepareUpload { title } => return query::prepare_upload(context, key, title),
        Request::ListTitles => return query::list_titles(context, key),
        Request::GetTitle { title } => return query::get_title(context, key, title),
        Request::GetStatus { title } => return query::get_status(context, key, title),
        Request::ListDeletedTitles => return query::list_deleted_titles(context, key),
        Request::ListTicketNotes { title } => return query::list_ticket_notes(context, key, title),
        Request::CheckOwner { ref delegation } => return check_owner(context, key, delegation),
        Request::GetTicketStatus { ref ticket } => {
            return query::get_ticket_status(context, key, ticket);
        }
        Request::ListRevokedRentals { title } => return Ok(list_revoked_rentals(key, title)),
        // The archive was retired, so the upload plans again.
        Request::ConfirmPack { holders: Holders::Archive(archive), .. }
        | Request::ConfirmCatalog { archive: Some(archive), .. }
            if context.catalog.get_archive(archive).is_none_or(|archive| archive.is_retired) =>
        {
            return Err(RequestError::NoReplica);
        }
        Request::ConfirmCatalog { record, archive } => {
            check_record(context, key, record)?;
            return Ok(Action::WaitForArchive { skipped_routers: None, archive });
        }
        Request::ConfirmPack { pack, nonce, source, holders } => {
            let is_saved = authorize_pack(context, key, pack)?.is_saved;
            let is_placement = source.is_some()
                && !is_saved
                && context.storage.get_holders(pack.serial).is_empty();
            // The headroom already accounts for this pack, which is reserved.
            if is_placement && context.storage.get_capacity().headroom_bytes < 0 {
                return Err(RequestError::NoSpace);
            }
            let uploader = source.map(|address| describe_uploader(context, caller, address));
            return Ok(Action::Confirm { pack, uploader, nonce, holders });
        }
        Request::AnnounceShowing { ref ticket } => {
            let checked = context.catalog.check_ticket(context.wall_time, ticket);
            let (revision, ticket) = checked.map_err(|error| RequestError::Denied(error.into()))?;
            return match ticket.get_delegate() == Some(key) {
                true => Ok(Action::Announce(revision.get_header().get_root())),
                false => Err(RequestError::Refused(format!("key {key} did not sign the ticket"))),
            };
        }
        Request::Announce { title } => {
            let root = authorize_title(context, key, title)?.revisions.pop();
            return root.map(Action::Announce).ok_or(RequestError::TitleNotFound(title));
        }
        Request::Reserve {
            lease,
            title,
            duration,
            ref packs,
            planned_bytes,
            has_optional_parity,
        } => {
            let member = authorize_member(context, key)?;
            let packs = packs.iter().map(convert_pack).collect::<Result<_, _>>()?;
            let (owner, lease) = (key, LeaseId(lease));
            if planned_bytes == 0 {
                Command::Reserve { owner, lease, title, duration, packs }
            } else {
                query::check_required_archive(context)?;
                let max_total_bytes = context.storage.get_max_total_bytes();
                let create_command = |max_total_bytes| Command::AdmitUpload {
                    owner,
                    lease,
                    title,
                    duration,
                    packs,
                    planned_bytes,
                    max_total_bytes,
                };
                if has_optional_parity {
                    let owned_bytes =
                        query::sum_saved_bytes(context, key).saturating_add(planned_bytes);
                    if owned_bytes > get_spare_limit(member.quota_bytes) {
                        return Err(RequestError::NoSpareSpace);
                    }
                    let command = create_command(get_spare_limit(max_total_bytes));
                    return Ok(Action::ProposeSpareAdmission(command));
                }
                create_command(max_total_bytes)
            }
        }
        Request::CommitRevision { lease, ref revision, is_parent_live, title_version } => {
            authorize_member(context, key)?;
            let is_unsaved = |pack: &PackRef| {
                let status = context.catalog.get_pack(pack.serial);
                matches!(status, PackStatus::Live(live) if !live.is_saved)
            };
            // The revision may reuse the packs of uploads that never reached an archive.
            let is_latest_unconfirmed = || {
                let title = revision.get_header().get_title_id();
                let latest =
                    context.catalog.get_title(title).and_then(|mut row| row.revisions.pop());
                latest.is_some_and(|root| {
                    context.catalog.list_unconfirmed_roots(title).contains(&root)
                })
            };
            if let Err(refusal) = query::check_required_archive(context)
                && (revision.list_all_packs().any(is_unsaved) || is_latest_unconfirmed())
            {
                return Err(refusal);
            }
            let (lease, revision) = (LeaseId(lease), revision.clone());
            let command = Command::CommitRevision { owner: key, lease, revision, is_parent_live };
            Command::IfTitleVersion { version: title_version, command: command.into() }
        }
        Request::AffirmTitle { title, root } => {
            authorize_member(context, key)?;
            Command::AffirmTitle { owner: key, title, root }
        }
        Request::RelocateRevision { lease, ref revision } => {
            let expected_number = authorize_relocation(context, key, revision)?;
            let (lease, revision) = (LeaseId(lease), revision.clone());
            Command::RelocateRevision { owner: key, lease, expected_number, revision }
        }
        Request::Join { ref invitation } => {
            Command::Join { key, invitation: verify_invitation(context, invitation)? }
        }
        Request::Release { lease } => {
            authorize_reader(context, key)?;
            Command::Release { owner: key, lease: LeaseId(lease) }
        }
        Request::ReleaseSaved { lease, title, root } => {
            authorize_reader(context, key)?;
            Command::ReleaseSaved { owner: key, lease: LeaseId(lease), title, root }
        }
        Request::DeleteTitleVersion { title, updated } => {
            authorize_deletion(context, key, title)?;
            Command::DeleteTitleVersion { requester: key, title, updated }
        }
        Request::Undelete { title, root, title_version, ref headers } => {
            authorize_member(context, key)?;
            // A live title may be the result of an earlier copy of this request.
            if context.catalog.get_title(title).is_none()
                && !context.catalog.has_deleted_title(key, title, root)
            {
                return Err(RequestError::TitleNotFound(title));
            }
            let command = Command::Undelete { owner: key, title, root, headers: headers.clone() };
            Command::IfTitleVersion { version: title_version, command: command.into() }
        }
        Request::RegisterTicket { ref ticket } => {
            // A link with a short lifetime may have expired already.
            let (revision, ticket) = (context.catalog.check_ticket(WallTime(0), ticket))
                .map_err(convert_access_error)?;
            let title = revision.get_header().get_title_id();
            authorize_title(context, key, title)?;
            Command::RegisterLink { requester: key, title, credential: (&ticket).into() }
        }
        Request::RemoveDuplicates { title, ref reservations } => {
            authorize_title(context, key, title)?;
            if !reservations.iter().all(|other| context.reservation_key.is_valid(key, other)) {
                return Err(RequestError::Refused("a reservation's proof is invalid".into()));
            }
            let packs = reservations.iter().flat_map(|other| other.packs.clone()).collect();
            Command::RemoveDuplicates { owner: key, title, packs }
        }
        Request::VoidDeletions { title } => {
            authorize_title(context, key, title)?;
            Command::VoidDeletions { requester: key, title }
        }
        Request::RecordRepair { title, fingerprint } => {
            authorize_title(context, key, title)?;
            Command::RecordRepair { owner: key, title, fingerprint }
        }
        Request::RevokeTicket { title, ticket } => {
            authorize_title(context, key, title)?;
            Command::Revoke { requester: key, title, target: RevocationTarget::Ticket(ticket) }
        }
        Request::RevokeRental { rental, ref delegation } => {
            let title = delegation.get_unverified().title_id;
            let requester = authorize_delegated_revocation(context, key, title, delegation)?;
            Command::Revoke {
                requester,
                title,
                target: RevocationTarget::DelegatedRental(key, rental),
            }
        }
        Request::SaveTicketNote { title, ticket, ref ciphertext } => {
            authorize_title(context, key, title)?;
            check_note_length(ciphertext).map_err(convert_rejection)?;
            Command::SaveTicketNote { owner: key, title, ticket, ciphertext: ciphertext.clone() }
        }
        Request::RevokeDelegate { title, delegate } => {
            authorize_title(context, key, title)?;
            Command::Revoke { requester: key, title, target: RevocationTarget::Delegate(delegate) }
        }
    };
    Ok(Action::Propose(command))
}

/// Call it after a read barrier. A client repeats its request at restored routers too, whose archive
/// has their log but perhaps not the client's command.
fn check_record(
    context: &Context,
    key: PublicKey,
    record: CatalogRecord,
) -> Result<(), RequestError> {
    let catalog = context.catalog;
    let is_present = match record {
        CatalogRecord::Membership => catalog.get_member(key).is_some(),
        CatalogRecord::Revision(root) => catalog.get_revision_number(root).is_some(),
        CatalogRecord::Link { credential, note } => {
            catalog.get_credential_status(credential) == CredentialStatus::Registered
                && note.is_none_or(|(title, ticket)| catalog.has_ticket_note(title, ticket))
        }
    };
    is_present.then_some(()).ok_or(RequestError::RecordMissing)?;
    authorize_member(context, key).map(drop)
}

/// Returns the number of the saved revision if `revision` moves only chunks that have no holder.
/// Otherwise a stolen key could break links at once, which the retention of deleted titles prevents.
fn authorize_relocation(
    context: &Context,
    key: PublicKey,
    revision: &Revision,
) -> Result<RevisionNumber, RequestError> {
    authorize_member(context, key)?;
    authorize_title(context, key, revision.get_header().get_title_id())?;
    let (catalog, storage, root) = (context.catalog, &*context.storage, revision.get_root());
    // The number is read first, so that a concurrent relocation makes the command fail.
    let saved = catalog.get_revision_number(root).zip(catalog.get_revision(root));
    let (number, saved) = saved.ok_or(RequestError::RevisionConflict)?;
    if !storage.is_view_complete(context.now)
        || storage.get_tab_counts().is_archive_offline(catalog)
    {
        let cause = "the router cannot tell which packs are lost while nodes are missing";
        return Err(RequestError::Unavailable(cause.into()));
    }
    let moved_locations = (0..saved.locations.len()).filter_map(|index| {
        saved.get_location(index).filter(|location| revision.get_location(index) != Some(*location))
    });
    let mut healths = moved_locations.map(|(pack, _)| storage.get_readable_health(pack.serial));
    if healths.clone().any(|health| health.replica_count > 0) {
        return Err(RequestError::RevisionConflict);
    }
    // Unlike a conflict, this does not contradict the confirmations that found no tab.
    if healths.any(|health| health.archive_count > 0) {
        return Err(RequestError::NoReplica);
    }
    Ok(number)
}

fn verify_invitation(
    context: &Context,
    signed: &Signed<Invitation>,
) -> Result<Invitation, RequestError> {
    let cause = match signed.verify().ok().filter(|_| is_operator(context, signed.get_signer())) {
        None => "is not from this cluster's operator",
        Some(invitation) if invitation.expiry_s <= context.wall_time.to_unix_seconds() => {
            "has expired: ask the operator for another"
        }
        Some(_) if context.catalog.is_token_revoked(signed.compute_credential_digest()) => {
            "has been revoked: ask the operator for another"
        }
        Some(invitation) => return Ok(invitation.clone()),
    };
    Err(RequestError::Refused(format!("the invitation {cause}")))
}

/// Accepts a deleted title, because the request may repeat a deletion that other routers have yet
/// to apply. The catalog's own rejection arrives after they have.
fn authorize_deletion(
    context: &Context,
    key: PublicKey,
    title: TitleId,
) -> Result<(), RequestError> {
    match authorize_title(context, key, title) {
        Err(RequestError::TitleNotFound(_))
            if authorize_reader(context, key).is_ok()
                && context.catalog.is_deleted_for(key, title) =>
        {
            Ok(())
        }
        result => result.map(drop),
    }
}

/// Returns the operator as the requester, because a refund must end its link on a frozen title too.
fn authorize_delegated_revocation(
    context: &Context,
    key: PublicKey,
    title: TitleId,
    signed: &Signed<Delegation>,
) -> Result<PublicKey, RequestError> {
    let requester = authorize_delegate(context, key, title, signed)?;
    let record = context.catalog.get_title(title).ok_or(RequestError::TitleNotFound(title))?;
    let cluster = context.catalog.get_cluster().filter(|_| record.owner == requester);
    let create_error = || convert_rejection(Rejection::NotAuthorized { requester, title });
    Ok(cluster.ok_or_else(create_error)?.operator)
}

/// Returns the signer of `signed` if it is a delegation of `title` to `key` that is in force.
fn authorize_delegate(
    context: &Context,
    key: PublicKey,
    title: TitleId,
    signed: &Signed<Delegation>,
) -> Result<PublicKey, RequestError> {
    let is_valid = signed.verify().is_ok_and(|delegation| {
        (delegation.delegate, delegation.title_id) == (key, title)
            && delegation
                .expiry_s
                .is_none_or(|expiry_s| context.wall_time.to_unix_seconds() < expiry_s)
    });
    let status = context.catalog.get_credential_status(CredentialId::from(signed));
    if !is_valid
        || status == CredentialStatus::Refused
        || context.catalog.is_revoked(title, RevocationTarget::Delegate(key))
    {
        let cause = format!("the delegation of title {title} is invalid, expired or revoked");
        return Err(RequestError::Refused(cause));
    }
    Ok(signed.get_signer())
}

/// Accepts an expired or revoked delegation too, so that an owner can still withdraw its listing.
fn check_owner(
    context: &Context,
    key: PublicKey,
    signed: &Signed<Delegation>,
) -> Result<Action, RequestError> {
    let delegation = signed.verify().ok().filter(|delegation| delegation.delegate == key);
    let create_error =
        || RequestError::Refused(format!("the delegation is invalid, or not for key {key}"));
    let title = delegation.ok_or_else(create_error)?.title_id;
    authorize_member(context, signed.get_signer())?;
    if context.catalog.is_taken_down(title) {
        return Err(convert_rejection(Rejection::TakenDown { title }));
    }
    Ok(Action::Respond(Response::Done))
}

/// Needs no read barrier, because the set only grows, and no authorization, because it is `key`'s own.
fn list_revoked_rentals(key: PublicKey, title: TitleId) -> Action {
    Action::Query(Box::new(move |catalog| match catalog.list_revoked_rentals(title, key) {
        Ok(ids) => Ok(Answer::Response(Response::RevokedRentals(ids))),
        Err(error) => Err(RequestError::Unavailable(error.to_string())),
    }))
}

/// Only its uploader knows the ID of a pack whose title has no revision yet.
fn authorize_pack(
    context: &Context,
    key: PublicKey,
    pack: PackRef,
) -> Result<LivePack, RequestError> {
    authorize_member(context, key)?;
    match context.catalog.get_pack(pack.serial) {
        PackStatus::Live(live) if live.pack == pack => {
            match authorize_title(context, key, live.title) {
                Ok(_) | Err(RequestError::TitleNotFound(_)) => Ok(live),
                Err(error) => Err(error),
            }
        }
        _ => Err(RequestError::PackRemoved),
    }
}

fn describe_uploader(context: &Context, caller: Caller, address: PeerAddress) -> Source {
    let rtt = context
        .network
        .get_session(caller.connection)
        .and_then(|session| session.rtt)
        .unwrap_or_default();
    let rtt_ms = rtt.as_millis().try_into().unwrap_or(u16::MAX);
    Source {
        address,
        uplink_kbit_s: 0,
        rtt_ms,
        is_direct: true,
        nat: context.network.get_nat(caller.connection),
        is_fallback: false,
    }
}

fn convert_pack(
    &NewPack { id, length, is_parity }: &NewPack,
) -> Result<PackReservation, RequestError> {
    if length > MAX_PACK_LENGTH {
        let cause = format!("pack {id} has {length} bytes: expected at most {MAX_PACK_LENGTH}");
        return Err(RequestError::Refused(cause));
    }
    Ok(PackReservation { id, length, is_parity })
}

fn convert_access_error(error: AccessError) -> RequestError {
    match error {
        AccessError::Unavailable => RequestError::Unavailable(error.to_string()),
        _ => RequestError::Refused(error.to_string()),
    }
}

pub(super) fn convert_outcome(
    context: &Context,
    key: PublicKey,
    result: Result<Outcome, Rejection>,
) -> RequestResult {
    Ok(match result.map_err(convert_rejection)? {
        Outcome::Done | Outcome::Propagated { .. } => Response::Done,
        Outcome::LeaseEnded { cause } => return Err(convert_rejection(cause)),
        Outcome::Reserved { packs, .. } => {
            Response::Reserved(context.reservation_key.create_reservation(key, packs))
        }
        Outcome::Committed { is_new, .. } => {
            Response::Committed { is_new, has_archive: context.catalog.has_archive() }
        }
    })
}

pub(super) fn convert_confirmation_error(error: ConfirmationError) -> RequestError {
    match error {
        ConfirmationError::TooFewTabs { tab_count } => {
            RequestError::TooFewTabs { online_count: tab_count as u64 }
        }
        ConfirmationError::NoSpace => RequestError::NoSpace,
        ConfirmationError::NoReplica => RequestError::NoReplica,
        ConfirmationError::PackRemoved => RequestError::PackRemoved,
        ConfirmationError::ArchiveOffline | ConfirmationError::ArchiveTimeout => {
            RequestError::NotArchived(error.to_string())
        }
        ConfirmationError::Timeout { .. } => RequestError::Unavailable(error.to_string()),
    }
}
