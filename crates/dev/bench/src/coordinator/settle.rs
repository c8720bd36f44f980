//! After the measured period: repair and collection converge, and every saved byte is read.

use std::time::Duration;

use blindcast_native::get_time;
use blindcast_protocol::Timestamp;
use blindcast_testkit::{EventKind, plan::SETTLE_DURATION};

use super::Coordinator;
use crate::{
    merge::{evaluate_events, extract_events},
    nodes::Role,
    process_name::ProcessName,
};

/// Each check evaluates the whole history.
const CONVERGENCE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Routers and archives sample their traffic every second, so this is enough for one more sample.
const LAST_SAMPLE_DELAY: Duration = Duration::from_millis(1500);

impl Coordinator {
    pub(super) async fn settle_and_verify(
        &mut self,
        start: Timestamp,
        verify_timeout: Duration,
    ) -> anyhow::Result<()> {
        tracing::info!("settling for at most {SETTLE_DURATION:?}");
        let deadline = start + self.plan.duration + SETTLE_DURATION;
        while get_time() < deadline && !self.is_converged() {
            let next_check = deadline.min(get_time() + CONVERGENCE_CHECK_INTERVAL);
            self.processes.wait_until(next_check, |_| false).await?;
        }
        // Later samples do not count for the viewers, whose last bytes may not be in one yet.
        self.processes.wait_until(deadline.min(get_time() + LAST_SAMPLE_DELAY), |_| false).await?;

        tracing::info!("reading every saved revision");
        self.processes.history.record(EventKind::FinalReadStarted);
        let deadline = get_time() + verify_timeout;
        let savers = self.processes.observations.savers.iter().copied().enumerate();
        let roles = savers.map(|(index, saver)| Role::Verifier { index, saver }).collect();
        self.run_clients(roles, deadline).await?;

        // This machine's tabs and routers serve the other machines' final reads.
        let barrier = self.barrier.gather("the final reads ended", (), deadline - get_time());
        if let Err(error) = self.processes.wait_for(barrier).await? {
            tracing::warn!("{error}");
        }
        Ok(())
    }

    /// One machine of several sees only some of the replicas, so it waits for the whole period.
    fn is_converged(&self) -> bool {
        let is_client =
            |name: &ProcessName| matches!(name, ProcessName::Viewers(_) | ProcessName::Device(_));
        self.topology.machine_count == 1 && self.processes.count_unfinished(is_client) == 0 && {
            let events = extract_events(&self.processes.observations.entries, false);
            evaluate_events(&self.config.scenario, &self.plan, events).is_converged()
        }
    }
}
