//! The command with which a leader starts, before it accepts another or confirms a read.
//!
//! A rollback of most voters looks like their reboot. The leader says whether one is possible, and
//! the catalog then awaits the archives and the silent routers. See
//! `journal/bugs/rollback-serves-revoked-link.md`.

use std::{collections::BTreeMap, time::Duration};

use anyhow::ensure;
use blindcast_catalog::{
    Command, MAX_SERIAL_GAP, has_version,
    schema::{CheckpointKeys, SCHEMA_VERSION, SigningKeys},
    table::ReadTables,
};
use blindcast_router_core::derive_checkpoint_key;
use futures_util::{StreamExt, stream::FuturesUnordered};

use super::{Replica, freshness::has_half_of_voters, messages::Position};

/// Time for the voters' positions.
const POSITION_TIMEOUT: Duration = Duration::from_secs(1);

/// What shows that the logs of half of the voters were not rolled back.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LogEvidence {
    Proven,
    /// It needs the operator's statement, so routers serve but the archives must still compare.
    Confirmed,
    Absent,
}

pub(crate) fn create_term_command(is_rollback_possible: bool) -> Command {
    let serial_gap = rand::random_range(0..MAX_SERIAL_GAP);
    Command::BeginTerm { term_id: rand::random(), serial_gap, is_rollback_possible }
}

impl Replica {
    /// Commits [`Command::BeginTerm`] once for each vote with which this process leads.
    pub(super) async fn begin_term(&self) -> anyhow::Result<()> {
        let mut begun_vote = self.begun_vote.lock().await;
        let vote = self.get_metrics().vote;
        ensure!(self.raft.is_leader(), "router {} is not the leader", self.get_id());
        if *begun_vote != Some(vote) {
            let evidence = self.collect_log_evidence().await?;
            let is_rollback_possible = evidence != LogEvidence::Proven;
            let command = create_term_command(is_rollback_possible);
            self.append_command(self.create_proposal_id(), command).await?.1?;
            let mut commands = Vec::new();
            let key = self.config.cluster_secret.to_position_key().get_public_key();
            if self.store.catalog.get_version().tables.get::<SigningKeys>(&key)?.is_none() {
                commands.push(Command::RecordSigningKey { key });
            }
            if !has_version(&self.store.catalog.get_version().tables, SCHEMA_VERSION)? {
                commands.push(Command::RaiseSchemaVersion { version: SCHEMA_VERSION });
            }
            let key = derive_checkpoint_key(self.config.cluster_secret.as_bytes()).get_public_key();
            if self.store.catalog.get_version().tables.get::<CheckpointKeys>(&key)? != Some(true) {
                commands.push(Command::SetCheckpointKey { key });
            }
            if is_rollback_possible {
                let probes = self.rpc.probe_all_routers(&self.config.router_urls).await;
                commands.extend(self.list_comparison_commands(&probes, true)?);
            }
            if evidence == LogEvidence::Confirmed {
                commands.push(Command::ConfirmHistory);
            }
            for command in commands {
                self.append_command(self.create_proposal_id(), command).await?.1?;
            }
            self.accept_own_leadership();
            *begun_vote = Some(vote);
        }
        Ok(())
    }

    /// Every quorum includes one of any half of the voters. If their logs are proven, the election
    /// has therefore kept every committed entry.
    async fn collect_log_evidence(&self) -> anyhow::Result<LogEvidence> {
        let membership = self.get_metrics().membership_config;
        let voter_sets = membership.get_joint_config();
        let mut requests: FuturesUnordered<_> = (membership.voter_ids())
            .map(async |id| (id, self.request_position(id, POSITION_TIMEOUT).await))
            .collect();
        let mut positions = BTreeMap::new();
        let has_half = |positions: &BTreeMap<_, Position>, predicate: fn(&Position) -> bool| {
            has_half_of_voters(voter_sets, |id| positions.get(id).is_some_and(predicate))
        };
        while let Some((id, position)) = requests.next().await {
            positions.extend(position.map(|position| (id, position)));
            if has_half(&positions, |position| position.is_log_proven) {
                return Ok(LogEvidence::Proven);
            }
        }
        let answered = positions.keys();
        ensure!(has_half(&positions, |_| true), "only voters {answered:?} report their positions");
        let is_confirmed = has_half(&positions, |position| position.is_log_complete);
        Ok(if is_confirmed { LogEvidence::Confirmed } else { LogEvidence::Absent })
    }
}
