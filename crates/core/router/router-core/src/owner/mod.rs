//! Requests of owners, their delegates and the operator.
//!
//! The router keeps only the requests in progress. Leases and reservations are in the catalog, so
//! an upload continues on any other router.

mod action;
mod authorization;
mod budget;
mod execute;
mod query;
mod reservations;
mod validation;

use std::{
    collections::{BTreeMap, BTreeSet},
    task::Poll,
};

use blindcast_catalog::{CatalogView, Outcome, Rejection};
use blindcast_format::{MerkleRoot, Signed};
use blindcast_protocol::{
    ConnectionId, RequestId, RouterId, Timestamp,
    owner::{
        Authorization, MAX_PENDING_REQUEST_COUNT, MAX_REQUEST_LENGTH, OwnerMessage, Part,
        PartAssembler, Request, RequestError, RequestResult, Response,
    },
};
use blindcast_router_repair::{ConfirmationId, ConfirmationResult};

pub(crate) use self::reservations::ReservationKey;
use self::{
    action::{Action, Answer},
    authorization::{authorize_member, convert_rejection},
    budget::{
        MAX_MEMBER_BYTES, MAX_NON_MEMBER_BYTES, MAX_NON_MEMBER_REQUEST_LENGTH, MIN_CHARGED_LENGTH,
        RequestBudget, Shortage,
    },
    execute::{convert_confirmation_error, convert_outcome, plan_action},
    validation::decode_request,
};
use crate::{
    context::{CatalogToken, Context},
    job::{Caller, Completion, DirectoryQuery, HeldRevision, JobOutput, OwnerJobResult},
};

struct OwnerSession {
    /// Verified, so that later requests with the same value cost no signature check.
    authorization: Signed<Authorization>,
    assembler: PartAssembler,
    pending: BTreeSet<RequestId>,
}

/// What a request waits for in the catalog.
enum CatalogWait {
    /// The request is planned afterwards.
    ReadBarrier(Request),
    /// A read barrier, after a long request of a key that the local catalog does not enroll.
    Enrollment,
    Proposal {
        is_withdrawal: bool,
    },
    SpareAdmission,
    /// A withdrawal succeeds even if the barrier fails.
    ArchiveBarrier {
        skipped_routers: Option<Vec<RouterId>>,
    },
}

pub(crate) struct Owner {
    sessions: BTreeMap<ConnectionId, OwnerSession>,
    catalog_waits: BTreeMap<CatalogToken, (Caller, CatalogWait)>,
    confirmations: BTreeMap<ConfirmationId, Caller>,
    /// Requests that wait for a directory barrier, each with the barrier's time.
    directory_waits: Vec<(Caller, DirectoryQuery, Timestamp)>,
    announcements: Vec<MerkleRoot>,
    member_budget: RequestBudget,
    non_member_budget: RequestBudget,
}

impl Default for Owner {
    fn default() -> Self {
        Self {
            sessions: BTreeMap::new(),
            catalog_waits: BTreeMap::new(),
            confirmations: BTreeMap::new(),
            directory_waits: Vec::new(),
            announcements: Vec::new(),
            member_budget: RequestBudget::new(MAX_MEMBER_BYTES),
            non_member_budget: RequestBudget::new(MAX_NON_MEMBER_BYTES),
        }
    }
}

impl Owner {
    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        message: OwnerMessage,
    ) {
        let OwnerMessage::Request { id, authorization, part } = message else {
            return context
                .network
                .refuse_connection(connection, "a router accepts no owner response");
        };
        let caller = Caller { connection, request: id, key: authorization.get_signer() };
        if !self.sessions.contains_key(&connection)
            && let Err(error) = check_router_url(context, authorization.get_unverified())
        {
            return send_parts(context, caller, Part::split(&RequestResult::Err(error)));
        }
        let Some(session) = self.authenticate_session(context, connection, *authorization) else {
            return context.network.refuse_connection(connection, "invalid owner authorization");
        };
        if session.pending.contains(&id) {
            return;
        }
        let is_member = authorize_member(context, caller.key).is_ok();
        let is_whole = part.is_whole();
        // Only members may make the router buffer or decode a long request.
        let is_denied =
            !is_member && (!is_whole || part.bytes.len() > MAX_NON_MEMBER_REQUEST_LENGTH);
        let previous_partial = session.assembler.get_partial();
        let encoding = if is_denied {
            session.assembler = PartAssembler::default();
            (part.is_first || previous_partial.is_some_and(|partial| partial.0 == id))
                .then(|| Ok(Vec::new()))
        } else {
            session.assembler.join_part(id, part, MAX_REQUEST_LENGTH)
        };
        let partial = session.assembler.get_partial();
        if encoding.is_some() {
            session.pending.insert(id);
        }
        let pending_count = session.pending.len();
        if partial != previous_partial {
            if let Some((request, _)) = previous_partial {
                self.release_charge(Caller { request, ..caller });
            }
            if let Some((_, length)) = partial {
                self.charge_request(context, caller, is_member, length, false);
            }
        }
        let Some(encoding) = encoding else { return };
        if pending_count > MAX_PENDING_REQUEST_COUNT {
            let cause = format!("over {MAX_PENDING_REQUEST_COUNT} pending requests in the session");
            return self.send_result(context, caller, Err(RequestError::Unavailable(cause)));
        }
        if is_denied {
            self.catalog_waits
                .insert(context.request_read_barrier(), (caller, CatalogWait::Enrollment));
            return;
        }
        let length = encoding.as_ref().map_or(0, Vec::len);
        if !self.charge_request(context, caller, is_member, length, true) {
            return;
        }
        let decode = move || encoding.and_then(|bytes| decode_request(&bytes));
        if !is_whole {
            return start_job(context, caller, |catalog| load_named_revision(catalog, decode()));
        }
        let request = decode();
        if request.as_ref().is_ok_and(|request| needs_loading(context, request)) {
            start_job(context, caller, |catalog| load_named_revision(catalog, request));
        } else {
            self.handle_request(context, caller, request);
        }
    }

    /// Returns false if the request does not fit, after it has refused and dropped it.
    fn charge_request(
        &mut self,
        context: &mut Context,
        caller: Caller,
        is_member: bool,
        length: usize,
        is_complete: bool,
    ) -> bool {
        if length < MIN_CHARGED_LENGTH {
            return true;
        }
        loop {
            let budget =
                if is_member { &mut self.member_budget } else { &mut self.non_member_budget };
            match budget.set_charge(caller, length, is_complete) {
                Ok(()) => return true,
                Err(Shortage::Evict(other)) => self.drop_request(context, other),
                Err(Shortage::Full) => {
                    self.drop_request(context, caller);
                    return false;
                }
            }
        }
    }

    fn drop_request(&mut self, context: &mut Context, caller: Caller) {
        if let Some(session) = self.sessions.get_mut(&caller.connection)
            && session.assembler.get_partial().is_some_and(|(id, _)| id == caller.request)
        {
            session.assembler = PartAssembler::default();
        }
        let cause = format!(
            "the router holds its limit of unanswered requests: {MAX_REQUEST_LENGTH} bytes per \
             member, {MAX_MEMBER_BYTES} of all members, and {MAX_NON_MEMBER_BYTES} of other keys"
        );
        self.send_result(context, caller, Err(RequestError::Unavailable(cause)));
    }

    fn release_charge(&mut self, caller: Caller) {
        self.member_budget.release_charge(caller);
        self.non_member_budget.release_charge(caller);
    }

    pub(crate) fn handle_job_result(
        &mut self,
        context: &mut Context,
        OwnerJobResult(caller, output): OwnerJobResult,
    ) {
        match output {
            _ if !self.sessions.contains_key(&caller.connection) => self.release_charge(caller),
            JobOutput::Request(request, _revision) => self.handle_request(context, caller, request),
            JobOutput::RequestAfterBarrier(request, _revision) => {
                self.perform_action(context, caller, plan_action(context, caller, &request));
            }
            JobOutput::EncodedResponse(parts) => self.send_response(context, caller, parts),
            JobOutput::DirectoryQuery(query) if query::needs_directory_barrier(context, &query) => {
                self.directory_waits.push((caller, query, context.now));
                self.poll_directory_waits(context);
            }
            JobOutput::DirectoryQuery(query) => {
                let action = query::answer_directory_query(context, query, false);
                self.perform_action(context, caller, action);
            }
        }
    }

    pub(crate) fn poll_directory_waits(&mut self, context: &mut Context) {
        for (caller, query, time) in std::mem::take(&mut self.directory_waits) {
            match context.storage.poll_directory_barrier(context.now, context.network, time) {
                Poll::Pending => self.directory_waits.push((caller, query, time)),
                Poll::Ready(has_passed) => {
                    let action = query::answer_directory_query(context, query, has_passed);
                    self.perform_action(context, caller, action);
                }
            }
        }
    }

    fn handle_request(
        &mut self,
        context: &mut Context,
        caller: Caller,
        request: Result<Request, String>,
    ) {
        match request {
            Err(cause) => self.send_result(context, caller, Err(RequestError::Refused(cause))),
            Ok(request) if query::is_catalog_query(&request) => {
                self.wait_for_read_barrier(context, caller, request)
            }
            Ok(request) => match plan_action(context, caller, &request) {
                // The refusal may be due to a replica that is behind the leader.
                Err(error) if !error.is_transient() => {
                    self.wait_for_read_barrier(context, caller, request)
                }
                action => self.perform_action(context, caller, action),
            },
        }
    }

    /// Returns a revision that `delivery` should prepare for a premiere.
    pub(crate) fn poll_announcement(&mut self) -> Option<MerkleRoot> {
        self.announcements.pop()
    }

    /// A session acts for one key.
    fn authenticate_session(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        authorization: Signed<Authorization>,
    ) -> Option<&mut OwnerSession> {
        if !self.sessions.contains_key(&connection) {
            let cluster = context.network.get_cluster_id()?;
            let peer = context.network.get_session(connection)?.peer;
            if authorization.verify().map(|value| (value.cluster, value.peer))
                != Ok((cluster, peer))
            {
                return None;
            }
        }
        let session = self.sessions.entry(connection).or_insert_with(|| OwnerSession {
            authorization: authorization.clone(),
            assembler: PartAssembler::default(),
            pending: BTreeSet::new(),
        });
        (session.authorization == authorization).then_some(session)
    }

    fn wait_for_read_barrier(&mut self, context: &mut Context, caller: Caller, request: Request) {
        self.catalog_waits
            .insert(context.request_read_barrier(), (caller, CatalogWait::ReadBarrier(request)));
    }

    fn perform_action(
        &mut self,
        context: &mut Context,
        caller: Caller,
        action: Result<Action, RequestError>,
    ) {
        match action {
            Ok(Action::Propose(command)) => {
                let wait = CatalogWait::Proposal { is_withdrawal: command.changes_access() };
                self.catalog_waits.insert(context.propose(command), (caller, wait));
            }
            Ok(Action::ProposeSpareAdmission(command)) => {
                let wait = CatalogWait::SpareAdmission;
                self.catalog_waits.insert(context.propose(command), (caller, wait));
            }
            Ok(Action::WaitForArchive { skipped_routers, archive }) => {
                let wait = CatalogWait::ArchiveBarrier { skipped_routers };
                self.catalog_waits.insert(context.request_archive_barrier(archive), (caller, wait));
            }
            Ok(Action::Confirm { pack, uploader, nonce, holders }) => {
                self.confirmations
                    .insert(context.confirm_pack(pack, uploader, nonce, holders), caller);
            }
            Ok(Action::Announce(root)) => {
                self.announcements.push(root);
                self.send_result(context, caller, Ok(Response::Done));
            }
            Ok(Action::Query(query)) => start_job(context, caller, |catalog| {
                let result: RequestResult = match query(catalog) {
                    Ok(Answer::DirectoryQuery(query)) => return JobOutput::DirectoryQuery(query),
                    Ok(Answer::Response(response)) => Ok(response),
                    Err(error) => Err(error),
                };
                JobOutput::EncodedResponse(Part::split(&result))
            }),
            Ok(Action::Respond(response)) => self.send_result(context, caller, Ok(response)),
            Err(error) => self.send_result(context, caller, Err(error)),
        }
    }

    fn send_result(&mut self, context: &mut Context, caller: Caller, result: RequestResult) {
        let result = result.map_err(|error| match error {
            RequestError::NoSpace | RequestError::TooFewTabs { .. }
                if !context.storage.is_view_complete(context.now) =>
            {
                query::create_incomplete_view_error()
            }
            RequestError::NoSpace => {
                tracing::debug!(capacity = ?context.storage.get_capacity(), "a request finds no space");
                context.storage.explain_shortage(context.catalog)
            }
            error => error,
        });
        self.send_response(context, caller, Part::split(&result));
    }

    fn send_response(&mut self, context: &mut Context, caller: Caller, parts: Vec<Part>) {
        self.release_charge(caller);
        let Some(session) = self.sessions.get_mut(&caller.connection) else { return };
        session.pending.remove(&caller.request);
        send_parts(context, caller, parts);
    }

    pub(crate) fn handle_catalog_result(
        &mut self,
        context: &mut Context,
        token: CatalogToken,
        result: Result<Outcome, Rejection>,
    ) {
        let Some((caller, wait)) = self.catalog_waits.remove(&token) else { return };
        if !self.sessions.contains_key(&caller.connection) {
            return self.release_charge(caller);
        }
        let action = match (wait, result) {
            (CatalogWait::Enrollment, Ok(_)) => Err(match authorize_member(context, caller.key) {
                Ok(_) => {
                    RequestError::Unavailable("the router had not applied the enrollment".into())
                }
                Err(error) => RequestError::Refused(format!(
                    "{error}, so its request exceeds the limit of {MAX_NON_MEMBER_REQUEST_LENGTH} bytes"
                )),
            }),
            (CatalogWait::ReadBarrier(request), Ok(_)) if needs_loading(context, &request) => {
                return start_job(context, caller, |catalog| {
                    let revision = get_named_revision(catalog, &request);
                    JobOutput::RequestAfterBarrier(request, revision)
                });
            }
            (CatalogWait::ReadBarrier(request), Ok(_)) => plan_action(context, caller, &request),
            // Replica health is soft state, and matters most when the catalog has no leader.
            (CatalogWait::ReadBarrier(request @ Request::GetStatus { .. }), Err(rejection)) => {
                plan_action(context, caller, &request).map_err(|_| convert_rejection(rejection))
            }
            (CatalogWait::Proposal { is_withdrawal: true }, Ok(outcome)) => {
                let skipped_routers = match outcome {
                    Outcome::Propagated { skipped_routers } => skipped_routers,
                    _ => Vec::new(),
                };
                Ok(Action::WaitForArchive { skipped_routers: Some(skipped_routers), archive: None })
            }
            (CatalogWait::ArchiveBarrier { skipped_routers: Some(skipped_routers) }, result) => {
                let is_archived = result.is_ok();
                Ok(Action::Respond(Response::Withdrawn { is_archived, skipped_routers }))
            }
            (CatalogWait::ArchiveBarrier { .. }, Err(Rejection::Unavailable { reason })) => {
                Err(RequestError::NotArchived(reason))
            }
            (CatalogWait::SpareAdmission, Err(Rejection::NoSpace { .. })) => {
                Err(RequestError::NoSpareSpace)
            }
            (_, result) => convert_outcome(context, caller.key, result).map(Action::Respond),
        };
        self.perform_action(context, caller, action);
    }

    pub(crate) fn handle_confirmation(
        &mut self,
        context: &mut Context,
        id: ConfirmationId,
        result: ConfirmationResult,
    ) {
        if let Some(caller) = self.confirmations.remove(&id) {
            let result = result.map_err(convert_confirmation_error);
            self.send_result(context, caller, result.map(Response::Receipts));
        }
    }

    pub(crate) fn report_progress(&self, context: &mut Context, id: ConfirmationId) {
        if let Some(caller) = self.confirmations.get(&id) {
            context
                .network
                .send_control(caller.connection, OwnerMessage::Progress { id: caller.request });
        }
    }

    pub(crate) fn handle_connection_closed(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
    ) {
        let Some(session) = self.sessions.remove(&connection) else { return };
        if let Some((request, _)) = session.assembler.get_partial() {
            let key = session.authorization.get_signer();
            self.release_charge(Caller { connection, request, key });
        }
        // Jobs and catalog operations cannot be canceled, so they stay charged until their results.
        let is_closed = |_: &ConfirmationId, caller: &mut Caller| caller.connection == connection;
        for (id, caller) in Vec::from_iter(self.confirmations.extract_if(.., is_closed)) {
            self.release_charge(caller);
            context.storage.cancel_confirmation(id);
        }
    }
}

/// A client that connected through another URL tries again at the router's own.
fn check_router_url(context: &Context, authorization: &Authorization) -> Result<(), RequestError> {
    let id = context.network.get_router_id();
    let record = context.catalog.list_routers().into_iter().find(|record| record.id == id);
    let create_error = || RequestError::Unavailable("the router is not in the catalog".into());
    let (expected, actual) = (record.ok_or_else(create_error)?.url, &authorization.router_url);
    if expected != *actual {
        return Err(RequestError::UrlMismatch { expected, actual: actual.clone() });
    }
    Ok(())
}

/// Returns the root of the revision that [`plan_action`] reads for `request`.
fn find_named_root(request: &Request) -> Option<MerkleRoot> {
    match request {
        Request::RegisterTicket { ticket } => Some(ticket.get_root()),
        Request::RelocateRevision { revision, .. } => Some(revision.get_root()),
        _ => None,
    }
}

fn needs_loading(context: &Context, request: &Request) -> bool {
    find_named_root(request).is_some_and(|root| context.catalog.needs_loading(root))
}

fn get_named_revision(catalog: &dyn CatalogView, request: &Request) -> HeldRevision {
    catalog.get_revision(find_named_root(request)?)
}

/// Loads the revision that `request` names, and holds it until the request is planned.
fn load_named_revision(catalog: &dyn CatalogView, request: Result<Request, String>) -> JobOutput {
    let revision = request.as_ref().ok().and_then(|request| get_named_revision(catalog, request));
    JobOutput::Request(request, revision)
}

fn send_parts(context: &mut Context, caller: Caller, parts: Vec<Part>) {
    for part in parts {
        let priority = part.get_priority();
        context.network.send(
            caller.connection,
            priority,
            OwnerMessage::Response { id: caller.request, part },
        );
    }
}

fn start_job(
    context: &mut Context,
    caller: Caller,
    work: impl FnOnce(&dyn CatalogView) -> JobOutput + Send + 'static,
) {
    context.start_job(move |catalog| Completion::Owner(OwnerJobResult(caller, work(catalog))));
}
