//! The operator's decision to give up a checkpoint that tabs present.
//!
//! It acts on this router at once, because a confirmation may precede the election. Only its command
//! outlasts a restart, and reaches the other routers.

use std::{
    convert::Infallible,
    sync::{Arc, MutexGuard},
    time::Duration,
};

use blindcast_catalog::{Command, Rejection};
use blindcast_protocol::session::Checkpoint;
use tokio::time::sleep;

use crate::server::Server;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl Server {
    fn lock_unlogged_discards(&self) -> MutexGuard<'_, Vec<Checkpoint>> {
        self.unlogged_discards.lock().expect("no thread panics with the lock")
    }

    pub(crate) async fn discard_missing_checkpoint(self: &Arc<Self>) -> Result<(), Rejection> {
        let discard_checkpoint = |server: &Self| {
            server.core.get()?.call(|router, _| router.discard_missing_checkpoint())
        };
        let checkpoint = self.run_query(discard_checkpoint).await;
        self.lock_unlogged_discards().extend(checkpoint);
        self.log_discards().await
    }

    /// Does nothing without a leader.
    async fn log_discards(&self) -> Result<(), Rejection> {
        let checkpoints = self.lock_unlogged_discards().clone();
        for checkpoint in checkpoints {
            if self.replica.get_live_leader().is_some() {
                self.replica.propose(Command::DiscardCheckpoint(checkpoint)).await?;
                tracing::info!(?checkpoint, "logged a discarded checkpoint");
                self.lock_unlogged_discards().retain(|other| *other != checkpoint);
            }
        }
        Ok(())
    }

    pub(crate) async fn run_discard_logging(&self) -> Infallible {
        loop {
            sleep(RETRY_INTERVAL).await;
            if let Err(error) = self.log_discards().await {
                tracing::warn!(%error, "cannot log that the operator has given up a checkpoint");
            }
        }
    }
}
