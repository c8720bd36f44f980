//! Tabs as witnesses of the catalog's latest withdrawal of access.
//!
//! Tabs keep the latest checkpoint that any router has signed, and present it to the others. A
//! router that lacks one was cut off, rolled back or replaced by a restore, and would honor revoked
//! links. See `journal/tabs-as-witnesses.md`.

use std::{collections::BTreeSet, ops::Bound};

use blindcast_catalog::CatalogView;
use blindcast_format::{Signed, SigningKey};
use blindcast_protocol::{
    ConnectionId,
    session::{Checkpoint, SessionMessage},
};

use crate::{config::RouterConfig, freshness::CatalogFreshness, state::Network};

/// Tabs that get a new checkpoint on each withdrawal and each tick. Sending it to all at once would
/// multiply the messages of a mass refund by their number.
const TAB_COUNT_PER_BATCH: usize = 8;

pub(crate) struct Checkpoints {
    key: SigningKey,
    /// That of this router's catalog when it was last known to be current.
    own: Option<Signed<Checkpoint>>,
    /// The latest presented one that the catalog lacks.
    missing: Option<Signed<Checkpoint>>,
    /// The operator has given up this one and the earlier ones of its history, on this router.
    discarded: Option<Checkpoint>,
    pub(crate) tab_connections: BTreeSet<ConnectionId>,
    /// The tab that got `own` last, and the number of those after it that have yet to.
    cursor: Bound<ConnectionId>,
    outdated_count: usize,
}

pub fn derive_checkpoint_key(cluster_secret: &[u8; 32]) -> SigningKey {
    SigningKey::from_seed(&blake3::derive_key("blindcast v5 checkpoint key", cluster_secret))
}

impl Checkpoints {
    pub(crate) fn new(config: &RouterConfig) -> Self {
        Self {
            key: derive_checkpoint_key(&config.cluster_secret),
            own: None,
            missing: None,
            discarded: None,
            tab_connections: BTreeSet::new(),
            cursor: Bound::Unbounded,
            outdated_count: 0,
        }
    }
}

impl Network {
    /// Call it on every tick, and whenever the catalog's checkpoint may have changed.
    pub fn update_checkpoints(&mut self, catalog: &dyn CatalogView) {
        let missing = self.checkpoints.missing.take();
        self.set_missing_checkpoint(
            missing.filter(|signed| self.lacks_checkpoint(signed, catalog)),
        );
        // A log without a history or a withdrawal has nothing that another could lack.
        let own = (catalog.get_checkpoint(self.config.history))
            .filter(|own| (own.history, own.position) != Default::default());
        let checkpoints = &mut self.checkpoints;
        if self.routers.get_catalog_freshness() == CatalogFreshness::Current
            && own.as_ref() != checkpoints.own.as_ref().map(Signed::get_unverified)
        {
            checkpoints.own = own.map(|own| checkpoints.key.sign(own));
            checkpoints.outdated_count = checkpoints.tab_connections.len();
        }
        let tabs = &checkpoints.tab_connections;
        let count = checkpoints.outdated_count.min(TAB_COUNT_PER_BATCH).min(tabs.len());
        let cycle = tabs.range((checkpoints.cursor, Bound::Unbounded)).chain(tabs);
        for connection in Vec::from_iter(cycle.take(count).copied()) {
            self.checkpoints.cursor = Bound::Excluded(connection);
            self.checkpoints.outdated_count -= 1;
            self.send_checkpoint(connection);
        }
    }

    /// The other routers may have been rolled back too. They must get the checkpoint before the
    /// replicas of the tab that has presented it, and so at once and on each new connection.
    pub(crate) fn forward_missing_checkpoint(&mut self) {
        let Some(missing) = self.checkpoints.missing.clone() else { return };
        for connection in self.routers.list_mesh_connections() {
            self.send_control(connection, SessionMessage::Checkpoint(missing.clone().into()));
        }
    }

    pub(crate) fn send_checkpoint(&mut self, connection: ConnectionId) {
        if let Some(own) = self.checkpoints.own.clone() {
            self.send_control(connection, SessionMessage::Checkpoint(own.into()));
        }
    }

    pub fn handle_checkpoint(
        &mut self,
        connection: ConnectionId,
        signed: Signed<Checkpoint>,
        catalog: &dyn CatalogView,
    ) {
        let checkpoint = signed.get_unverified();
        let is_known =
            |missing: &Signed<Checkpoint>| !missing.get_unverified().is_older_than(checkpoint);
        if Some(checkpoint.cluster) != self.cluster
            || self.checkpoints.missing.as_ref().is_some_and(is_known)
            || !self.lacks_checkpoint(&signed, catalog)
            || self.is_about_to_apply(checkpoint, catalog)
        {
            return;
        }
        match signed.verify() {
            Ok(_) => {
                self.set_missing_checkpoint(Some(signed));
                self.forward_missing_checkpoint();
            }
            Err(_) => self.refuse_connection(connection, "a checkpoint has an invalid signature"),
        }
    }

    /// Gives up the checkpoint that the catalog lacks, until this process ends, and returns it.
    pub fn discard_missing_checkpoint(&mut self) -> Option<Checkpoint> {
        let checkpoint = *self.checkpoints.missing.as_ref()?.get_unverified();
        self.checkpoints.discarded = Some(checkpoint);
        self.set_missing_checkpoint(None);
        Some(checkpoint)
    }

    fn set_missing_checkpoint(&mut self, missing: Option<Signed<Checkpoint>>) {
        let checkpoint = missing.as_ref().map(Signed::get_unverified);
        let freshness =
            checkpoint.map(|checkpoint| match checkpoint.history > self.config.history {
                true => CatalogFreshness::Superseded,
                false => CatalogFreshness::Contradicted,
            });
        if std::mem::replace(&mut self.routers.checkpoint_freshness, freshness) != freshness {
            tracing::info!(?checkpoint, "the checkpoint that the catalog lacks has changed");
            self.end_refused_sessions();
        }
        self.checkpoints.missing = missing;
    }

    /// A healthy router follows the leader that has committed `checkpoint`. If it falls behind
    /// instead, it becomes degraded, and tabs present the checkpoint again.
    fn is_about_to_apply(&self, checkpoint: &Checkpoint, catalog: &dyn CatalogView) -> bool {
        checkpoint.history == self.config.history
            && catalog.get_term_id() == Some(checkpoint.position.term_id)
            && self.routers.get_catalog_freshness() == CatalogFreshness::Current
            && !self.routers.is_degraded()
    }

    fn lacks_checkpoint(&self, signed: &Signed<Checkpoint>, catalog: &dyn CatalogView) -> bool {
        let (checkpoint, signer) = (signed.get_unverified(), signed.get_signer());
        // A tab may have had a session with a rehearsal, or under a leaked `cluster_secret`.
        if signer != self.checkpoints.key.get_public_key() && !catalog.is_checkpoint_key(signer) {
            return false;
        }
        let is_discarded = self.checkpoints.discarded.is_some_and(|discarded| {
            discarded.history == checkpoint.history && !discarded.is_older_than(checkpoint)
        });
        // Equal counts alone prove nothing, because a rolled-back log reuses the numbers.
        let known_count = self.denials.get_known_count();
        let is_relayed = checkpoint.history == self.config.history
            && known_count >= checkpoint.denial_count
            && known_count > catalog.count_denials();
        !is_discarded && !is_relayed && catalog.lacks_checkpoint(self.config.history, checkpoint)
    }
}
