//! Requests that only read. Those that need revisions finish in a job.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use blindcast_catalog::{
    AccessError, CatalogView, CredentialStatus, MAX_TITLE_MANIFEST_LENGTH, Rejection, Title,
};
use blindcast_format::{
    MerkleRoot, PackRef, PackSerial, PublicKey, Revision, SegmentRange, SignedHeader, Stripe,
    StripeGeometry, Ticket, TitleId,
};
use blindcast_protocol::{
    WallTime,
    health::TitleState,
    locate::Denial,
    owner::{
        DeletedTitleSummary, MAX_RESPONSE_LENGTH, PackHolders, Request, RequestError, Response,
        Status, TitleSummary, UploadContext,
    },
    session::CredentialId,
    storage::REPLICA_COUNT,
};
use blindcast_router_directory::{PackHealth, classify_pack, classify_stripe};

use super::{
    action::{Action, Answer},
    authorization::{
        authorize_member, authorize_reader, authorize_title, convert_rejection, is_operator,
    },
};
use crate::{
    context::Context,
    job::{DirectoryQuery, TitlePacks},
};

/// Unsaved packs from which an uploader recognizes the target length of an unfinished upload.
const RESERVED_SAMPLE_COUNT: usize = 256;

type Plan = Result<Action, RequestError>;

fn plan_query(
    query: impl FnOnce(&dyn CatalogView) -> Result<Response, RequestError> + Send + 'static,
) -> Plan {
    Ok(Action::Query(Box::new(|catalog| query(catalog).map(Answer::Response))))
}

/// Returns whether the answer must reflect every earlier commit, and so needs a read barrier.
pub(super) fn is_catalog_query(request: &Request) -> bool {
    matches!(
        request,
        Request::PrepareUpload { .. }
            | Request::ListTitles
            | Request::ListDeletedTitles
            | Request::ListTicketNotes { .. }
            | Request::ConfirmCatalog { .. }
            | Request::CheckOwner { .. }
            | Request::GetTitle { .. }
            | Request::GetTicketStatus { .. }
            | Request::GetStatus { title: Some(_) }
            | Request::Announce { .. }
            | Request::AnnounceShowing { .. }
    )
}

pub(super) fn count_tabs(context: &Context) -> u64 {
    context.storage.get_tab_counts().counted_count
}

pub(super) fn sum_saved_bytes(context: &Context, key: PublicKey) -> u64 {
    context.catalog.list_titles(Some(key)).iter().map(|(_, record)| record.stored_bytes).sum()
}

pub(super) fn list_ticket_notes(context: &Context, key: PublicKey, title: TitleId) -> Plan {
    authorize_title(context, key, title)?;
    plan_query(move |catalog| {
        let notes = catalog.list_ticket_notes(title).map(Response::TicketNotes);
        notes.map_err(|error| RequestError::Unavailable(error.to_string()))
    })
}

/// Without an archive, a mass closure of tabs loses packs (journal/required-archive.md).
pub(super) fn check_required_archive(context: &Context) -> Result<(), RequestError> {
    if context.requires_archive && !context.catalog.has_archive() {
        return Err(RequestError::Refused(
            "the cluster has no archive node, so it would lose films if most tabs closed at once; \
             its operator must start `blindcast archive`, or set `requires_archive = false` in every \
             router's configuration file"
                .into(),
        ));
    }
    Ok(())
}

pub(super) fn prepare_upload(context: &Context, key: PublicKey, title: TitleId) -> Plan {
    let member = authorize_member(context, key)?;
    if context.catalog.is_taken_down(title) {
        return Err(convert_rejection(Rejection::TakenDown { title }));
    }
    let roots = match context.catalog.get_title(title) {
        Some(record) if record.owner != key => {
            return Err(convert_rejection(Rejection::NotAuthorized { requester: key, title }));
        }
        record => record.map(|record| record.revisions).unwrap_or_default(),
    };
    // The upload of a saved title may be a repair, which needs no admission.
    if roots.is_empty() {
        check_required_archive(context)?;
    }
    let online_count = count_tabs(context);
    if online_count < REPLICA_COUNT as u64 {
        return Err(RequestError::TooFewTabs { online_count });
    }
    let capacity = context.storage.get_capacity();
    if capacity.quota_bytes == 0 {
        // The pack length depends on the quotas, which gateways report after their next scan.
        return Err(RequestError::NoSpace);
    }
    let target_pack_length = capacity.recommended_pack_length;
    let archive_refusal = (check_required_archive(context).err())
        .map(|refusal| (context.catalog.list_unconfirmed_roots(title), refusal));
    let offline_archive = context.storage.find_offline_archive(context.catalog);
    let free_quota_bytes = member.quota_bytes.saturating_sub(sum_saved_bytes(context, key));
    plan_query(move |catalog| {
        let head = catalog.get_head(key, title);
        let head = head.map_err(|error| RequestError::Unavailable(error.to_string()))?;
        // The head may be newer than `roots`, and the parent must not be.
        let parent = roots.last().copied().or(head.map(|head| head.root));
        if roots.is_empty() && catalog.get_title(title).is_some() {
            return Err(RequestError::Unavailable(format!("title {title} has just been saved")));
        }
        let archives: Vec<_> = (catalog.list_archives().into_iter())
            .filter(|(_, archive)| !archive.is_retired)
            .map(|(key, _)| key)
            .collect();
        let revisions = roots.into_iter().map(|root| load_revision(catalog, root));
        let revisions: Vec<_> = revisions.collect::<Result<_, _>>()?;
        let next_epoch = head.map(|head| head.next_epoch).unwrap_or_default();
        let has_earlier_epoch = (revisions.last()).is_some_and(|latest| {
            latest.get_header().get_description().epoch.get_next() < next_epoch
        });
        let deleted_headers =
            if has_earlier_epoch { list_deleted_headers(catalog, key, title) } else { Vec::new() };
        let title_length = revisions.iter().map(|revision| revision.get_catalog_length()).sum();
        let free_manifest_length = (catalog.get_free_manifest_length(key))
            .map_err(|error| RequestError::Unavailable(error.to_string()))?
            .min(MAX_TITLE_MANIFEST_LENGTH.saturating_sub(title_length));
        Ok(Response::UploadContext(Box::new(UploadContext {
            revisions,
            parent,
            title_version: catalog.get_title_version(key, title),
            next_epoch,
            deleted_headers,
            repair_sources: (catalog.list_repair_sources(title))
                .map_err(|error| RequestError::Unavailable(error.to_string()))?,
            geometry: StripeGeometry::recommend(!archives.is_empty()),
            archives,
            archive_refusal,
            offline_archive,
            target_pack_length,
            reserved_lengths: (catalog.list_reserved_lengths(key, title, RESERVED_SAMPLE_COUNT))
                .map_err(|error| RequestError::Unavailable(error.to_string()))?,
            free_quota_bytes,
            free_manifest_length,
        })))
    })
}

fn list_deleted_headers(
    catalog: &dyn CatalogView,
    key: PublicKey,
    title: TitleId,
) -> Vec<SignedHeader> {
    (catalog.list_deleted_titles(Some(key)).into_iter())
        .filter(|(other, _)| *other == title)
        .flat_map(|(_, deleted)| deleted.revision_numbers)
        .filter_map(|number| catalog.get_deleted_revision(number))
        .map(|revision| revision.get_header().get_signed().clone())
        .collect()
}

pub(super) fn list_titles(context: &Context, key: PublicKey) -> Plan {
    authorize_reader(context, key)?;
    let owner = (!is_operator(context, key)).then_some(key);
    let time = context.wall_time;
    plan_query(move |catalog| {
        let (titles, mut length) = (catalog.list_titles(owner), 0);
        let summaries = titles.iter().map(|(title, record)| {
            let root = record.revisions.last().ok_or(RequestError::TitleNotFound(*title))?;
            let latest = load_revision(catalog, *root)?;
            length += latest.get_header_length();
            if length > MAX_RESPONSE_LENGTH as u64 {
                let cause = format!("the titles' headers exceed {MAX_RESPONSE_LENGTH} bytes");
                return Err(RequestError::Refused(cause));
            }
            summarize_title(catalog, *title, record, time)
        });
        summaries.collect::<Result<_, _>>().map(Response::Titles)
    })
}

pub(super) fn get_title(context: &Context, key: PublicKey, title: TitleId) -> Plan {
    let (record, time) = (authorize_title(context, key, title)?, context.wall_time);
    plan_query(move |catalog| {
        Ok(Response::Title(summarize_title(catalog, title, &record, time)?.into()))
    })
}

pub(super) fn list_deleted_titles(context: &Context, key: PublicKey) -> Plan {
    authorize_member(context, key)?;
    if !context.catalog.has_archive() {
        return Ok(Action::Respond(Response::DeletedTitles(Vec::new())));
    }
    Ok(Action::Query(Box::new(move |catalog| {
        let summaries =
            catalog.list_deleted_titles(Some(key)).into_iter().map(|(title, deleted)| {
                let mut packs = TitlePacks::default();
                let headers = deleted.revision_numbers.iter().map(|number| {
                    let revision = catalog.get_deleted_revision(*number)?;
                    packs.add_revision(&revision);
                    Some(revision.get_header().get_signed().clone())
                });
                let remaining_us = deleted.purge_time.0.saturating_sub(catalog.get_time()?.0);
                let summary = DeletedTitleSummary {
                    headers: headers.collect::<Option<_>>()?,
                    parent: catalog.get_head(key, title).ok()?.map(|head| head.root),
                    title_version: catalog.get_title_version(key, title),
                    deleted: deleted.record.updated,
                    remaining_retention: Duration::from_micros(remaining_us),
                    is_blocked: catalog
                        .is_undeletion_blocked(title, *deleted.record.revisions.last()?),
                    is_lost: false,
                };
                Some((summary, packs))
            });
        let create_error =
            || RequestError::Unavailable("the router cannot read a deleted title".into());
        let summaries = summaries.collect::<Option<_>>().ok_or_else(create_error)?;
        Ok(Answer::DirectoryQuery(DirectoryQuery::DeletedTitles(summaries)))
    })))
}

pub(super) fn get_status(context: &Context, key: PublicKey, title: Option<TitleId>) -> Plan {
    authorize_reader(context, key)?;
    let Some(title) = title else {
        let health = context.storage.get_health();
        return Ok(Action::Respond(Response::Status(Status {
            tab_count: count_tabs(context),
            pack_count: health.pack_count,
            under_replicated_pack_count: health.under_replicated_pack_count,
            unavailable_pack_count: health.unavailable_pack_count,
            free_bytes: context.storage.get_capacity().free_bytes,
            state: None,
            latest_state: None,
            packs: Vec::new(),
        })));
    };
    let roots = authorize_title(context, key, title)?.revisions;
    Ok(Action::Query(Box::new(|catalog| {
        let mut title = TitlePacks::default();
        for root in roots {
            title.add_revision(&*load_revision(catalog, root)?);
        }
        Ok(Answer::DirectoryQuery(DirectoryQuery::Status(title)))
    })))
}

/// Describes the packs of the ticket's revision alone, because a rental plays no other.
pub(super) fn get_ticket_status(context: &Context, key: PublicKey, ticket: &Ticket) -> Plan {
    let (ticket, time) = (ticket.clone(), context.wall_time);
    let is_view_complete = context.storage.is_view_complete(context.now);
    Ok(Action::Query(Box::new(move |catalog| {
        let is_deleted = || {
            let title = ticket.find_delegated_title(key);
            title.is_some_and(|(owner, title_id)| catalog.is_deleted_for(owner, title_id))
        };
        let (revision, ticket) =
            catalog.check_ticket(time, &ticket).map_err(|error| match error {
                AccessError::NotFound { .. } if is_deleted() => {
                    RequestError::Denied(Denial::Deleted)
                }
                AccessError::Unavailable => RequestError::Unavailable(error.to_string()),
                AccessError::Suspended => RequestError::Denied(Denial::Suspended),
                error => RequestError::Denied(error.into()),
            })?;
        if ticket.get_delegate() != Some(key) {
            return Err(RequestError::Refused(format!("key {key} did not sign the ticket")));
        }
        if !is_view_complete {
            return Err(create_incomplete_view_error());
        }
        let mut title = TitlePacks::default();
        let packs = (0..revision.locations.len()).filter_map(|index| revision.get_location(index));
        title.packs.extend(packs.map(|(pack, _)| (pack, false)));
        let title_id = revision.get_header().get_title_id();
        title.revoked_rentals = (catalog.list_revoked_rentals(title_id, key))
            .map_err(|error| RequestError::Unavailable(error.to_string()))?;
        for root in catalog.get_title(title_id).into_iter().flat_map(|record| record.revisions) {
            title.stripes.extend_from_slice(&load_revision(catalog, root)?.stripes);
        }
        title.ticket_revision = Some(revision);
        Ok(Answer::DirectoryQuery(DirectoryQuery::Status(title)))
    })))
}

pub(super) fn create_incomplete_view_error() -> RequestError {
    RequestError::Unavailable("the router is waiting for tabs to register".into())
}

/// Returns whether the answer would rest on the absence of copies from this router's directory.
pub(super) fn needs_directory_barrier(context: &Context, query: &DirectoryQuery) -> bool {
    match query {
        DirectoryQuery::Status(title) => {
            classify_title(context, title, |_| true).is_some_and(TitleState::is_unreadable)
        }
        DirectoryQuery::DeletedTitles(titles) => {
            titles.iter().any(|(_, packs)| is_erased(context, packs) || is_lost(context, packs))
        }
    }
}

/// Concludes nothing from absent copies unless `is_directory_current`.
pub(super) fn answer_directory_query(
    context: &Context,
    query: DirectoryQuery,
    is_directory_current: bool,
) -> Plan {
    match query {
        DirectoryQuery::Status(title) => {
            describe_packs(context, title, is_directory_current).map(Action::Respond)
        }
        DirectoryQuery::DeletedTitles(mut titles) => {
            let mut has_loss = false;
            for (summary, packs) in &mut titles {
                summary.is_lost = is_erased(context, packs) || is_lost(context, packs);
                has_loss |= summary.is_lost;
            }
            let get_title_id = |summary: &DeletedTitleSummary| {
                summary.headers.first().map(|header| header.get_unverified().description.title_id)
            };
            // An erased deletion stays beside an intact one, which must not pass for the latest.
            let intact_titles = (titles.iter().filter(|(summary, _)| !summary.is_lost))
                .map(|(summary, _)| get_title_id(summary))
                .collect::<BTreeSet<_>>();
            titles.retain(|(summary, packs)| {
                !is_erased(context, packs) || intact_titles.contains(&get_title_id(summary))
            });
            if has_loss && !is_directory_current {
                return Err(create_incomplete_view_error());
            }
            let summaries = titles.into_iter().map(|(summary, _)| summary).collect();
            // Encoding the headers can take long.
            plan_query(move |_| Ok(Response::DeletedTitles(summaries)))
        }
    }
}

/// Returns whether no node has any of the packs, although every enrolled archive is online.
fn is_erased(context: &Context, title: &TitlePacks) -> bool {
    let mut packs = title.packs.keys().chain(title.stripes.iter().flat_map(Stripe::list_packs));
    !title.packs.is_empty()
        && !packs.any(|pack| context.storage.has_copy(pack.serial))
        && context.storage.find_offline_archive(context.catalog).is_none()
}

/// Returns whether all restorable copies, counted or not, are too few for the latest revision, although
/// every enrolled archive is online.
fn is_lost(context: &Context, title: &TitlePacks) -> bool {
    let get_health = |serial| PackHealth {
        replica_count: context.storage.has_restorable_copy(serial).into(),
        ..PackHealth::default()
    };
    let states = classify_packs(get_health, title, |pack| title.latest_packs.contains(pack));
    states.into_values().any(|state| state == TitleState::Lost)
        && context.storage.find_offline_archive(context.catalog).is_none()
}

fn list_unreadable_ranges(
    context: &Context,
    title: &TitlePacks,
    revision: &Revision,
) -> Vec<SegmentRange> {
    let get_health = |serial| context.storage.get_readable_health(serial);
    let mut lost_packs = classify_packs(get_health, title, |_| true);
    lost_packs.retain(|_, state| *state == TitleState::Lost);
    let mut ranges: Vec<SegmentRange> = Vec::new();
    if lost_packs.is_empty() {
        return ranges;
    }
    for index in 0..revision.locations.len() {
        if revision.get_location(index).is_some_and(|(pack, _)| lost_packs.contains_key(&pack)) {
            let (track, segment) = revision.get_header().get_position(index);
            match ranges.last_mut() {
                Some(last) if (last.track, last.end) == (track, segment.0) => last.end += 1,
                _ => ranges.push(SegmentRange { track, start: segment.0, end: segment.0 + 1 }),
            }
        }
    }
    ranges
}

fn describe_packs(
    context: &Context,
    title: TitlePacks,
    is_directory_current: bool,
) -> Result<Response, RequestError> {
    if let Some(revision) = &title.ticket_revision {
        let ranges = list_unreadable_ranges(context, &title, revision);
        if !(is_directory_current || ranges.is_empty()) {
            return Err(create_incomplete_view_error());
        }
        return Ok(Response::TicketStatus {
            unreadable_ranges: ranges,
            revoked_rentals: title.revoked_rentals,
        });
    }
    let is_known = |state: &TitleState| is_directory_current || !state.is_unreadable();
    let state = classify_title(context, &title, |_| true);
    let latest_state = classify_title(context, &title, |pack| title.latest_packs.contains(pack));
    let healths = title.packs.keys().map(|pack| context.storage.get_pack_health(pack.serial));
    let under_replicated_pack_count =
        healths.filter(|health| health.replica_count < health.get_required_count()).count() as u64;
    let packs: Vec<_> = (title.packs.into_iter())
        .map(|(pack, is_parity)| {
            let holders = context.storage.get_holders(pack.serial);
            PackHolders { id: pack.id, length: pack.length, is_parity, holders }
        })
        .collect();
    Ok(Response::Status(Status {
        tab_count: count_tabs(context),
        pack_count: packs.len() as u64,
        under_replicated_pack_count,
        unavailable_pack_count: packs.iter().filter(|pack| pack.holders.is_empty()).count() as u64,
        free_bytes: context.storage.get_capacity().free_bytes,
        state: state.filter(is_known),
        latest_state: latest_state.filter(is_known),
        packs,
    }))
}

/// Returns the state of the title's worst pack for which `is_included` is true.
fn classify_title(
    context: &Context,
    title: &TitlePacks,
    is_included: impl Fn(&PackRef) -> bool,
) -> Option<TitleState> {
    let get_health = |serial| context.storage.get_readable_health(serial);
    let state = classify_packs(get_health, title, &is_included).into_values().max()?;
    let state = state.account_for_damage(|| {
        let get_health = |serial| context.storage.get_repaired_health(serial);
        classify_packs(get_health, title, &is_included).into_values().max().unwrap_or(state)
    });
    let is_archive_offline = context.storage.get_tab_counts().is_archive_offline(context.catalog);
    Some(state.account_for_archives(is_archive_offline))
}

/// Returns the state, by `get_health` alone, of each pack for which `is_included` is true.
fn classify_packs(
    get_health: impl Fn(PackSerial) -> PackHealth + Copy,
    title: &TitlePacks,
    is_included: impl Fn(&PackRef) -> bool,
) -> BTreeMap<&PackRef, TitleState> {
    let mut states: BTreeMap<_, _> = (title.packs.iter())
        .filter(|(pack, _)| is_included(pack))
        .map(|(pack, is_parity)| (pack, classify_pack(get_health(pack.serial), *is_parity)))
        .collect();
    for stripe in &title.stripes {
        for pack in &stripe.data {
            if let Some(state @ TitleState::Lost) = states.get_mut(pack) {
                *state = classify_stripe(stripe, pack.serial, get_health);
            }
        }
    }
    states
}

fn summarize_title(
    catalog: &dyn CatalogView,
    title: TitleId,
    record: &Title,
    router_time: WallTime,
) -> Result<TitleSummary, RequestError> {
    let root = record.revisions.last().ok_or(RequestError::TitleNotFound(title))?;
    let delegation = CredentialId::for_delegated_title(record.owner, title);
    Ok(TitleSummary {
        header: load_revision(catalog, *root)?.get_header().get_signed().clone(),
        roots: record.revisions.clone(),
        stored_bytes: record.stored_bytes,
        updated: record.updated,
        is_taken_down: catalog.is_taken_down(title),
        is_delegated: catalog.get_credential_status(delegation) == CredentialStatus::Registered,
        router_time,
    })
}

/// A concurrent deletion or a storage failure can hide a listed revision, so the client retries.
fn load_revision(
    catalog: &dyn CatalogView,
    root: MerkleRoot,
) -> Result<Arc<Revision>, RequestError> {
    let create_error =
        || RequestError::Unavailable(format!("the router cannot read revision {root}"));
    catalog.get_revision(root).ok_or_else(create_error)
}
