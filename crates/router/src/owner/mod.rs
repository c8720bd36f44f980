//! Requests of owners, their delegates and the operator.
//!
//! The router keeps only the requests in progress. Leases and reservations are in the catalog, so
//! an upload continues on any other router.

mod execute;
mod query;

use std::collections::{BTreeMap, BTreeSet};

use blindcast_catalog::{Outcome, Rejection};
use blindcast_format::{MerkleRoot, PublicKey, Signed};
use blindcast_protocol::{
    LinkId, RequestId,
    owner::{
        Authorization, MAX_PART_LENGTH, MAX_PENDING_REQUEST_COUNT, MAX_REQUEST_LENGTH,
        OwnerMessage, Part, PartAssembler, Request, RequestError, RequestResult, Response,
    },
};

use self::execute::{Action, convert_confirmation_error, convert_outcome, plan_action};
use crate::{
    CatalogToken,
    context::Context,
    storage::{ConfirmationId, ConfirmationResult},
};

#[derive(Clone, Copy)]
struct Caller {
    link: LinkId,
    request: RequestId,
    key: PublicKey,
}

struct OwnerSession {
    /// Verified, so that later requests with the same value cost no signature check.
    authorization: Signed<Authorization>,
    assembler: PartAssembler,
    pending: BTreeSet<RequestId>,
}

#[derive(Default)]
pub(crate) struct Owner {
    sessions: BTreeMap<LinkId, OwnerSession>,
    /// A read barrier has the request that follows it; a proposal has none.
    catalog_waits: BTreeMap<CatalogToken, (Caller, Option<Request>)>,
    confirmations: BTreeMap<ConfirmationId, Caller>,
    announcements: Vec<MerkleRoot>,
}

impl Owner {
    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        link: LinkId,
        message: OwnerMessage,
    ) {
        let OwnerMessage::Request { id, authorization, part } = message else {
            return context.network.refuse_link(link, "a router accepts no owner response");
        };
        let caller = Caller { link, request: id, key: authorization.get_signer() };
        let Some(session) = self.authenticate(context, link, *authorization) else {
            return context.network.refuse_link(link, "invalid owner authorization");
        };
        // Only members may make the router buffer a long request.
        let is_long = !part.is_whole() && context.catalog.get_member(caller.key).is_some();
        let max_length = if is_long { MAX_REQUEST_LENGTH } else { MAX_PART_LENGTH };
        let Some(request) = session.assembler.add_part::<Request>(id, part, max_length) else {
            return;
        };
        if !session.pending.insert(id) {
            return;
        }
        match request {
            Err(cause) => self.respond(context, caller, Err(RequestError::Refused(cause))),
            Ok(_) if session.pending.len() > MAX_PENDING_REQUEST_COUNT => {
                let cause =
                    format!("over {MAX_PENDING_REQUEST_COUNT} pending requests in the session");
                self.respond(context, caller, Err(RequestError::Unavailable(cause)));
            }
            Ok(request) if query::is_catalog_query(&request) => {
                self.synchronize(context, caller, request)
            }
            Ok(request) => match plan_action(context, caller, &request) {
                // The refusal may be due to a replica that is behind the leader.
                Err(error) if !error.is_transient() => self.synchronize(context, caller, request),
                action => self.perform(context, caller, action),
            },
        }
    }

    /// Returns a revision that `delivery` should prepare for a premiere.
    pub(crate) fn poll_announcement(&mut self) -> Option<MerkleRoot> {
        self.announcements.pop()
    }

    /// A session acts for one key.
    fn authenticate(
        &mut self,
        context: &Context,
        link: LinkId,
        authorization: Signed<Authorization>,
    ) -> Option<&mut OwnerSession> {
        if !self.sessions.contains_key(&link) {
            let cluster = context.network.get_cluster_id()?;
            let peer = context.network.get_session(link)?.peer;
            if authorization.verify() != Ok(&Authorization { cluster, peer }) {
                return None;
            }
        }
        let session = self.sessions.entry(link).or_insert_with(|| OwnerSession {
            authorization: authorization.clone(),
            assembler: PartAssembler::default(),
            pending: BTreeSet::new(),
        });
        (session.authorization == authorization).then_some(session)
    }

    fn synchronize(&mut self, context: &mut Context, caller: Caller, request: Request) {
        self.catalog_waits.insert(context.request_read_barrier(), (caller, Some(request)));
    }

    fn perform(
        &mut self,
        context: &mut Context,
        caller: Caller,
        action: Result<Action, RequestError>,
    ) {
        match action {
            Ok(Action::Propose(command)) => {
                self.catalog_waits.insert(context.propose(command), (caller, None));
            }
            Ok(Action::Confirm { pack, uploader, nonce }) => {
                self.confirmations.insert(context.confirm_pack(pack, uploader, nonce), caller);
            }
            Ok(Action::Announce(root)) => {
                self.announcements.push(root);
                self.respond(context, caller, Ok(Response::Done));
            }
            Ok(Action::Respond(response)) => self.respond(context, caller, Ok(response)),
            Err(error) => self.respond(context, caller, Err(error)),
        }
    }

    fn respond(&mut self, context: &mut Context, caller: Caller, result: RequestResult) {
        let Some(session) = self.sessions.get_mut(&caller.link) else { return };
        session.pending.remove(&caller.request);
        let result = result.map_err(|error| match error {
            RequestError::NoSpace | RequestError::TooFewTabs { .. }
                if !context.storage.is_view_complete(context.now) =>
            {
                RequestError::Unavailable("the router is waiting for tabs to register".into())
            }
            error => error,
        });
        for part in Part::split(&result) {
            let priority = part.get_priority();
            context.network.send(
                caller.link,
                priority,
                OwnerMessage::Response { id: caller.request, part },
            );
        }
    }

    pub(crate) fn handle_catalog_result(
        &mut self,
        context: &mut Context,
        token: CatalogToken,
        result: Result<Outcome, Rejection>,
    ) {
        let Some((caller, request)) = self.catalog_waits.remove(&token) else { return };
        let action = match (request, convert_outcome(result)) {
            (Some(request), Ok(_)) => plan_action(context, caller, &request),
            // Replica health is soft state, and matters most when the catalog has no leader.
            (Some(request @ Request::GetStatus { .. }), Err(error)) => {
                plan_action(context, caller, &request).map_err(|_| error)
            }
            (_, result) => result.map(Action::Respond),
        };
        self.perform(context, caller, action);
    }

    pub(crate) fn handle_confirmation(
        &mut self,
        context: &mut Context,
        id: ConfirmationId,
        result: ConfirmationResult,
    ) {
        if let Some(caller) = self.confirmations.remove(&id) {
            let result = result.map_err(convert_confirmation_error);
            self.respond(context, caller, result.map(Response::Receipts));
        }
    }

    pub(crate) fn handle_link_closed(&mut self, context: &mut Context, link: LinkId) {
        if self.sessions.remove(&link).is_none() {
            return;
        }
        self.catalog_waits.retain(|_, (caller, _)| caller.link != link);
        for (id, _) in self.confirmations.extract_if(.., |_, caller| caller.link == link) {
            context.storage.cancel_confirmation(id);
        }
    }
}
