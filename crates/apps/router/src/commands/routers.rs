//! `blindcast routers`.

use std::time::Duration;

use anyhow::{Context, bail};
use blindcast_catalog::{Command, RouterRecord};
use blindcast_protocol::RouterId;
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use serde_json::json;

use super::report::Report;
use crate::{OperatorClient, RouterStatus, retry_until_success};

#[derive(clap::Subcommand)]
pub enum RoutersCommand {
    /// List the routers with their roles and states
    List,
    /// Readmit a removed router; a router with a new ID joins by itself when it starts
    Add { id: u16 },
    /// Remove a router for good; if it runs, it drains and exits
    Remove { id: u16 },
    /// Declare that a rebooted router's volume was not rolled back, to end its wait for other
    /// voters or for archive nodes
    Confirm { id: u16 },
    /// Wait until every router is ready, as between the steps of a rolling restart
    Wait {
        /// Also wait until at least this many routers have joined
        #[arg(long, value_name = "N", default_value_t = 1)]
        count: usize,
        #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = humantime::parse_duration)]
        timeout: Duration,
    },
}

fn format_router(router: &RouterRecord, status: &anyhow::Result<RouterStatus>) -> String {
    let state = match status {
        Err(error) => format!("unavailable: {}", error.root_cause()),
        Ok(status) => {
            let role = match status {
                _ if status.is_leader => "leader",
                _ if status.voters.contains(&status.id) => "voter",
                _ => "learner",
            };
            let readiness = match (&status.reason, &status.recovery) {
                (Some(reason), Some(recovery)) if reason != recovery => {
                    format!("{reason}; not voting: {recovery}")
                }
                (Some(reason), _) => reason.clone(),
                (None, Some(recovery)) => format!("ready but not voting: {recovery}"),
                (None, None) => "ready".to_owned(),
            };
            format!(
                "{role}, version {}, {} connections, {readiness}",
                status.version, status.connection_count
            )
        }
    };
    format!("{:>3}  {}  {state}", router.id.0, router.url)
}

fn find_router(routers: Vec<RouterRecord>, id: u16) -> anyhow::Result<RouterRecord> {
    let ids: Vec<_> = routers.iter().map(|router| router.id.0).collect();
    let router = routers.into_iter().find(|router| router.id.0 == id);
    router.with_context(|| format!("router {id} is not in the cluster: expected one of {ids:?}"))
}

/// Time for the leader to change the voters, and for an election if it has removed itself.
const VOTER_CHANGE_TIMEOUT: Duration = Duration::from_secs(30);

/// Fails unless a majority of the new voters knows that router `id` is not among them. The change
/// of the voters follows the command, and may need the vote of that router.
async fn check_voter_removal(
    client: &OperatorClient,
    routers: &[RouterRecord],
    id: u16,
) -> anyhow::Result<()> {
    let mut statuses: FuturesUnordered<_> =
        routers.iter().map(|router| client.get_status(&router.url)).collect();
    let mut informed_count = 0;
    while let Some(status) = statuses.next().await {
        if let Ok(status) = status
            && !status.is_changing_voters
            && !status.voters.contains(&RouterId(id))
            && status.voters.contains(&status.id)
        {
            informed_count += 1;
            if 2 * informed_count > status.voters.len() {
                return Ok(());
            }
        }
    }
    bail!("only {informed_count} of the other voters report the change")
}

async fn wait_for_voter_removal(
    client: &OperatorClient,
    routers: &[RouterRecord],
    id: u16,
) -> anyhow::Result<()> {
    let message =
        format!("router {id} is removed, but may still be a voter; keep it running until it exits");
    retry_until_success(VOTER_CHANGE_TIMEOUT, || check_voter_removal(client, routers, id))
        .await
        .context(message)
}

/// Time for a connected router to hear from a new leader.
const LEADER_CONTACT_TIMEOUT: Duration = Duration::from_secs(2);

/// A router learns of its removal only from the leader. One that is cut off would keep serving, and
/// no withdrawal would count or name it. One that does not answer is taken for stopped.
async fn check_leader_contact(
    client: &OperatorClient,
    router: &RouterRecord,
) -> anyhow::Result<()> {
    let status = client.get_status(&router.url).await;
    anyhow::ensure!(
        !status.is_ok_and(|status| status.id == router.id && !status.has_leader),
        "router {} is running without a leader, and would not learn of its removal; stop it first",
        router.id.0
    );
    Ok(())
}

impl RoutersCommand {
    pub(super) async fn execute(self, client: &OperatorClient) -> anyhow::Result<Report> {
        match self {
            Self::List => {
                let routers = client.list_routers().await?;
                let statuses =
                    join_all(routers.iter().map(|router| client.get_status(&router.url))).await;
                let (lines, entries): (Vec<_>, Vec<_>) = (routers.iter().zip(&statuses))
                    .map(|(router, status)| {
                        let entry = json!({
                            "id": router.id,
                            "url": router.url,
                            "status": status.as_ref().ok(),
                            "error": status.as_ref().err().map(|error| format!("{error:#}")),
                        });
                        (format_router(router, status), entry)
                    })
                    .unzip();
                Ok(Report { text: lines.join("\n"), json: json!({ "routers": entries }) })
            }
            Self::Add { id } => {
                let receipt = client.execute(&Command::AllowRouter { id: RouterId(id) }).await?;
                Ok(Report { text: format!("Router {id} may join."), json: json!({ "id": id }) }
                    .add_receipt(receipt))
            }
            Self::Remove { id } => {
                let routers = client.list_committed_routers().await?;
                if routers.iter().all(|router| router.id.0 != id) {
                    // An earlier removal may be committed, and its change of the voters pending.
                    wait_for_voter_removal(client, &routers, id).await?;
                }
                let router = find_router(routers.clone(), id)?;
                retry_until_success(LEADER_CONTACT_TIMEOUT, || {
                    check_leader_contact(client, &router)
                })
                .await?;
                let receipt = client.execute(&Command::RemoveRouter { id: RouterId(id) }).await?;
                wait_for_voter_removal(client, &routers, id).await?;
                Ok(Report { text: format!("Removed router {id}."), json: json!({ "id": id }) }
                    .add_receipt(receipt))
            }
            Self::Confirm { id } => {
                client.confirm_router(&find_router(client.list_routers().await?, id)?.url).await?;
                Ok(Report { text: format!("Router {id} may vote."), json: json!({ "id": id }) })
            }
            Self::Wait { count, timeout } => {
                let count = client.wait_for_all_routers(count, timeout).await?;
                let text = format!("All {count} routers are ready.");
                Ok(Report { text, json: json!({ "router_count": count }) })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_cluster::TestCluster;

    #[test]
    fn repeated_removal_waits_while_the_router_is_a_voter() {
        let TestCluster { routers, client, runtime, .. } = &TestCluster::<3>::start();
        let mut routers = routers.each_ref();
        routers.sort_by_cached_key(|router| router.get_status().is_leader);
        let [removed, silent, leader] = routers;
        let (id, replica) = (removed.get_status().id, &leader.server.replica);
        // As if `silent` had failed after the leader's check of the first removal.
        silent.set_blocked(true, true);
        runtime.block_on(async {
            let removal = Command::RemoveRouter { id };
            replica.append_command(replica.create_proposal_id(), removal).await.unwrap().1.unwrap();
            let mut repetition = Box::pin(RoutersCommand::Remove { id: id.0 }.execute(client));
            if let Ok(result) = tokio::time::timeout(Duration::from_secs(1), &mut repetition).await
            {
                panic!("the command ended while the router was a voter: {:?}", result.err());
            }
            silent.set_blocked(false, false);
            let error = repetition.await.err().expect("the removal succeeded twice");
            assert!(error.to_string().contains("not in the cluster"), "{error:#}");
        });
    }

    #[test]
    fn running_router_that_is_cut_off_is_not_removed() {
        let TestCluster { routers, client, runtime, .. } = &TestCluster::<3>::start();
        let router = routers.iter().find(|router| !router.get_status().is_leader).unwrap();
        router.set_blocked(true, true);
        while router.get_status().has_leader {
            std::thread::sleep(Duration::from_millis(50));
        }
        let command = RoutersCommand::Remove { id: router.get_status().id.0 };
        let error = runtime.block_on(command.execute(client)).err().expect("the removal succeeded");
        assert!(format!("{error:#}").contains("stop it first"), "{error:#}");
    }
}
