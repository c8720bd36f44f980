//! What a router does for an authorized request.

use blindcast_catalog::{CatalogView, Command};
use blindcast_format::{MerkleRoot, PackRef, PublicKey};
use blindcast_protocol::{
    RouterId,
    owner::{Holders, RequestError, Response},
    signal::Source,
};

use crate::job::DirectoryQuery;

pub(super) enum Action {
    Respond(Response),
    Query(Query),
    Propose(Command),
    /// Proposes the admission of an upload with optional parity.
    ProposeSpareAdmission(Command),
    Confirm {
        pack: PackRef,
        uploader: Option<Source>,
        nonce: Option<[u8; 16]>,
        holders: Holders,
    },
    /// For a withdrawal, with the routers that its propagation skipped.
    WaitForArchive {
        skipped_routers: Option<Vec<RouterId>>,
        archive: Option<PublicKey>,
    },
    Announce(MerkleRoot),
}

pub(super) type Query = Box<dyn FnOnce(&dyn CatalogView) -> Result<Answer, RequestError> + Send>;

pub(super) enum Answer {
    Response(Response),
    DirectoryQuery(DirectoryQuery),
}
