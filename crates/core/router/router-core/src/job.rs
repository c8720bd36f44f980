//! Work that would hold up the state machine, which the host runs on another thread.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use blindcast_catalog::CatalogView;
use blindcast_format::{MerkleRoot, PackRef, PublicKey, RentalId, Revision, Stripe};
use blindcast_protocol::{
    ConnectionId, RequestId,
    owner::{DeletedTitleSummary, Part, Request},
};

/// Decodes a manifest or reads many revisions, which takes from milliseconds to a minute.
pub struct Job(Box<Work>);

type Work = dyn FnOnce(&dyn CatalogView) -> Completion + Send;

/// The argument of `Router::handle_job_result`.
pub struct JobResult(pub(crate) Completion);

/// While it exists, the catalog returns the revision without decoding it, also after an eviction.
pub(crate) type HeldRevision = Option<Arc<Revision>>;

pub(crate) enum Completion {
    RevisionLoaded(MerkleRoot, HeldRevision),
    Owner(OwnerJobResult),
}

#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub(crate) connection: ConnectionId,
    pub(crate) request: RequestId,
    pub(crate) key: PublicKey,
}

pub(crate) struct OwnerJobResult(pub(crate) Caller, pub(crate) JobOutput);

pub(crate) enum JobOutput {
    Request(Result<Request, String>, HeldRevision),
    /// A request that has passed its read barrier.
    RequestAfterBarrier(Request, HeldRevision),
    EncodedResponse(Vec<Part>),
    DirectoryQuery(DirectoryQuery),
}

/// The catalog's part of an answer that also needs the directory.
pub(crate) enum DirectoryQuery {
    Status(TitlePacks),
    /// Each title with the packs of its revisions.
    DeletedTitles(Vec<(DeletedTitleSummary, TitlePacks)>),
}

#[derive(Default)]
pub(crate) struct TitlePacks {
    /// Each pack of a title, and whether it is a parity pack.
    pub(crate) packs: BTreeMap<PackRef, bool>,
    pub(crate) stripes: Vec<Stripe>,
    /// The packs of its latest revision.
    pub(crate) latest_packs: BTreeSet<PackRef>,
    /// The revision whose unreadable ranges are requested instead of a status.
    pub(crate) ticket_revision: Option<Arc<Revision>>,
    /// Those of the delegate that has asked about `ticket_revision`.
    pub(crate) revoked_rentals: Vec<RentalId>,
}

impl TitlePacks {
    /// Call it for the oldest revision first.
    pub(crate) fn add_revision(&mut self, revision: &Revision) {
        let packs = revision.list_used_packs();
        self.latest_packs = packs.iter().map(|(pack, _)| *pack).collect();
        self.packs.extend(packs);
        self.stripes.extend_from_slice(&revision.stripes);
    }
}

impl Job {
    pub(crate) fn new(work: impl FnOnce(&dyn CatalogView) -> Completion + Send + 'static) -> Self {
        Self(Box::new(work))
    }

    /// `catalog` is the router's own.
    pub fn run(self, catalog: &dyn CatalogView) -> JobResult {
        JobResult((self.0)(catalog))
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Job")
    }
}
