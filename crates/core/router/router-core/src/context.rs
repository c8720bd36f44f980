//! Requests to the host, and what `owner` can use while it handles an input.

use std::collections::{BTreeMap, VecDeque};

use blindcast_catalog::{CatalogView, Command, CredentialStatus};
use blindcast_format::{PackRef, PublicKey};
use blindcast_protocol::{
    Timestamp, owner::Holders, session::CredentialId, signal::Source, time::WallTime,
};
use blindcast_router_delivery::{BarrierId, CatalogClient};
use blindcast_router_membership::Network;
use blindcast_router_repair::{ConfirmationId, Environment, Storage};

use crate::{
    job::{Completion, Job},
    owner::ReservationKey,
};

/// Registrations that wait for their commit. A further credential is registered at a later open.
const MAX_PENDING_REGISTRATION_COUNT: usize = 256;

/// A request to the host. `Router::handle_catalog_result` answers those that have a token.
#[derive(Debug)]
pub enum RouterEvent {
    Propose {
        token: CatalogToken,
        command: Command,
    },
    /// Answer once the local replica has every entry that was committed before this event.
    ReadBarrier {
        token: CatalogToken,
    },
    /// Answer once an enrolled archive has stored every entry that the local replica has applied,
    /// or at once if none is enrolled. Otherwise answer `Rejection::Unavailable` within seconds.
    ArchiveBarrier {
        token: CatalogToken,
        /// The only archive that counts, if set.
        archive: Option<PublicKey>,
    },
    /// Run the job, on any thread, and pass its result to `Router::handle_job_result`.
    RunJob(Job),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CatalogToken {
    pub(crate) component: Component,
    pub(crate) number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Component {
    Delivery,
    Owner,
    Storage,
    /// A proposal of [`CatalogClient::register_credential`].
    Registration,
}

#[derive(Default)]
pub(crate) struct CatalogRequests {
    pub(crate) events: VecDeque<RouterEvent>,
    pub(crate) registrations: BTreeMap<CatalogToken, CredentialId>,
    last_number: u64,
}

impl CatalogRequests {
    fn allocate_token(&mut self, component: Component) -> CatalogToken {
        self.last_number += 1;
        CatalogToken { component, number: self.last_number }
    }
}

impl CatalogClient for CatalogRequests {
    fn request_read_barrier(&mut self) -> BarrierId {
        let token = self.allocate_token(Component::Delivery);
        self.events.push_back(RouterEvent::ReadBarrier { token });
        BarrierId(token.number)
    }

    fn register_credential(&mut self, catalog: &dyn CatalogView, id: CredentialId) {
        if catalog.get_credential_status(id) == CredentialStatus::Unregistered
            && self.registrations.len() < MAX_PENDING_REGISTRATION_COUNT
            && self.registrations.values().all(|other| *other != id)
        {
            let token = self.allocate_token(Component::Registration);
            let command = Command::RegisterCredential(id);
            self.registrations.insert(token, id);
            self.events.push_back(RouterEvent::Propose { token, command });
        }
    }
}

pub(crate) struct Context<'a> {
    pub(crate) now: Timestamp,
    /// Only for the expiry of tickets and delegations.
    pub(crate) wall_time: WallTime,
    pub(crate) network: &'a mut Network,
    pub(crate) catalog: &'a dyn CatalogView,
    /// For queries. The operations that send messages are methods of this type.
    pub(crate) storage: &'a mut Storage,
    pub(crate) catalog_requests: &'a mut CatalogRequests,
    pub(crate) component: Component,
    pub(crate) reservation_key: ReservationKey,
    /// See `RouterConfig::requires_archive`.
    pub(crate) requires_archive: bool,
}

impl Context<'_> {
    pub(crate) fn propose(&mut self, command: Command) -> CatalogToken {
        let token = self.catalog_requests.allocate_token(self.component);
        self.catalog_requests.events.push_back(RouterEvent::Propose { token, command });
        token
    }

    pub(crate) fn request_read_barrier(&mut self) -> CatalogToken {
        let token = self.catalog_requests.allocate_token(self.component);
        self.catalog_requests.events.push_back(RouterEvent::ReadBarrier { token });
        token
    }

    pub(crate) fn request_archive_barrier(&mut self, archive: Option<PublicKey>) -> CatalogToken {
        let token = self.catalog_requests.allocate_token(self.component);
        self.catalog_requests.events.push_back(RouterEvent::ArchiveBarrier { token, archive });
        token
    }

    pub(crate) fn start_job(
        &mut self,
        work: impl FnOnce(&dyn CatalogView) -> Completion + Send + 'static,
    ) {
        self.catalog_requests.events.push_back(RouterEvent::RunJob(Job::new(work)));
    }

    /// Obtains receipts for `nonce` from `holders` that pass a challenge.
    ///
    /// Without a nonce it succeeds, with no receipts, as soon as the pack has one holder.
    /// While the pack has no holder, tabs copy it from `uploader`. The result goes to
    /// `Owner::handle_confirmation`, unless `Storage::cancel_confirmation` is called first.
    pub(crate) fn confirm_pack(
        &mut self,
        pack: PackRef,
        uploader: Option<Source>,
        nonce: Option<[u8; 16]>,
        holders: Holders,
    ) -> ConfirmationId {
        let environment =
            &mut Environment { now: self.now, network: self.network, catalog: self.catalog };
        self.storage.confirm_pack(environment, pack, uploader, nonce, holders)
    }
}
