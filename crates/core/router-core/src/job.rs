//! Work that would hold up the state machine, which the host runs on another thread.

use std::fmt;

use blindcast_catalog::CatalogView;
use blindcast_format::MerkleRoot;

use crate::owner::OwnerJobResult;

/// Decodes a manifest or reads many revisions, which takes from milliseconds to a minute.
pub struct Job(Box<Work>);

type Work = dyn FnOnce(&dyn CatalogView) -> Completion + Send;

/// The argument of `Router::handle_job_result`.
pub struct JobResult(pub(crate) Completion);

pub(crate) enum Completion {
    RevisionLoaded(MerkleRoot),
    Owner(OwnerJobResult),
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
