//! Routers in one process, for the faults that need control of their traffic or certificates.
//! `crates/apps/cli/tests/routers` has those that need real processes.

use std::{path::Path, time::Duration};

use blindcast_catalog::{Command, RevocationTarget};
use blindcast_format::{PublicKey, TitleId};
use blindcast_process::ports::find_free_ports;
use blindcast_protocol::RouterId;
use blindcast_router::{
    OperatorClient, OperatorConfig, RouterConfig, RouterHandle, Secret, TlsConfig, bootstrap,
    start_router,
};
use tempfile::TempDir;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
    time::{Instant, sleep},
};

const TIMEOUT: Duration = Duration::from_secs(60);

struct Cluster {
    routers: Vec<RouterHandle>,
    configs: Vec<RouterConfig>,
    operator: OperatorConfig,
    _directory: TempDir,
}

fn create_config(directory: &Path, id: u16, secret: &Secret) -> RouterConfig {
    let address = ([127, 0, 0, 1], find_free_ports(1).unwrap()[0]).into();
    RouterConfig::new(RouterId(id), directory.join(id.to_string()), address, secret.clone())
}

fn create_certificate(directory: &Path) -> TlsConfig {
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let config = TlsConfig {
        certificate_file: directory.join("certificate.pem"),
        private_key_file: directory.join("key.pem"),
    };
    std::fs::write(&config.certificate_file, certified.cert.pem()).unwrap();
    std::fs::write(&config.private_key_file, certified.signing_key.serialize_pem()).unwrap();
    config
}

async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        sleep(Duration::from_millis(20)).await;
    }
}

impl Cluster {
    async fn start(router_count: u16, has_tls: bool) -> Self {
        Self::start_with(router_count, has_tls, |_| ()).await
    }

    async fn start_with(
        router_count: u16,
        has_tls: bool,
        configure: impl FnMut(&mut RouterConfig),
    ) -> Self {
        let (directory, secret) = (TempDir::new().unwrap(), Secret::generate());
        let tls = has_tls.then(|| create_certificate(directory.path()));
        let certificates_file = tls.as_ref().map(|tls| tls.certificate_file.clone());
        let mut configs: Vec<_> = (0..router_count)
            .map(|id| RouterConfig {
                tls: tls.clone(),
                trusted_certificates_file: certificates_file.clone(),
                ..create_config(directory.path(), id, &secret)
            })
            .collect();
        configs.iter_mut().for_each(configure);
        let router_urls: Vec<_> =
            configs.iter().map(|config| config.to_record().unwrap().url).collect();
        let operator = OperatorConfig {
            router_urls,
            operator_secret: Secret::generate(),
            trusted_certificates_file: certificates_file,
        };
        let client = OperatorClient::from_config(&operator).unwrap();
        bootstrap(&configs[0], client.get_public_key()).unwrap();
        let mut routers = Vec::new();
        for config in &mut configs {
            config.router_urls.clone_from(&operator.router_urls);
            routers.push(start_router(config.clone()).await.unwrap());
        }
        client.wait_until_ready(TIMEOUT).await.unwrap();
        Self { routers, configs, operator, _directory: directory }
    }

    /// Returns a client that reaches only the router at `index`.
    fn create_client(&self, index: usize) -> OperatorClient {
        let router_urls = vec![self.operator.router_urls[index].clone()];
        OperatorClient::from_config(&OperatorConfig { router_urls, ..self.operator.clone() })
            .unwrap()
    }

    async fn find_leader(&self) -> usize {
        let mut leader = None;
        wait_until("a router leads", || {
            leader = self.routers.iter().position(|router| router.get_status().is_leader);
            leader.is_some()
        })
        .await;
        leader.unwrap()
    }

    fn get_applied_index(&self, index: usize) -> Option<u64> {
        self.routers[index].get_status().catalog.applied_index
    }

    async fn assert_member_count(&self, expected: usize) {
        OperatorClient::from_config(&self.operator)
            .unwrap()
            .wait_until_ready(TIMEOUT)
            .await
            .unwrap();
        for index in 0..self.routers.len() {
            assert_eq!(self.create_client(index).list_members().await.unwrap().len(), expected);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_through_a_learner_over_tls() {
    let cluster = Cluster::start(7, true).await;
    let status = cluster.routers[0].get_status();
    assert_eq!((status.voters.len(), status.learners.len()), (5, 2));
    let learner = cluster.create_client(status.learners[0].0.into());
    learner.set_member(PublicKey([1; 32]), "owner", 1).await.unwrap();
    cluster.assert_member_count(1).await;

    let key = cluster.operator.operator_secret.to_signing_key();
    let client_without_certificate =
        OperatorClient::new(cluster.operator.router_urls.clone(), key).unwrap();
    let error = client_without_certificate.list_routers().await.unwrap_err().to_string();
    assert!(error.contains("certificate"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_while_the_leader_is_partitioned_in_any_direction() {
    let cluster = Cluster::start(3, false).await;
    for (round, (is_inbound, is_outbound)) in
        (1..).zip([(true, true), (true, false), (false, true)])
    {
        let leader = cluster.find_leader().await;
        cluster.routers[leader].set_blocked(is_inbound, is_outbound);
        cluster
            .create_client((leader + 1) % 3)
            .set_member(PublicKey([round; 32]), "", 1)
            .await
            .unwrap();
        cluster.routers[leader].set_blocked(false, false);
        cluster.assert_member_count(round.into()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn partitioned_leader_refuses_reads_that_would_be_stale() {
    let cluster = Cluster::start(3, false).await;
    let leader = cluster.find_leader().await;
    cluster.routers[leader].set_blocked(true, true);
    cluster.create_client((leader + 1) % 3).set_member(PublicKey([1; 32]), "", 1).await.unwrap();
    let error = cluster.create_client(leader).list_members().await.unwrap_err().to_string();
    assert!(error.contains("no leader"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_another_cluster_secret_and_another_operator() {
    let cluster = Cluster::start(1, false).await;
    let directory = TempDir::new().unwrap();
    let mut config = create_config(directory.path(), 1, &Secret::generate());
    config.router_urls.clone_from(&cluster.configs[0].router_urls);
    let foreign_router = start_router(config).await.unwrap();
    wait_until("the router reports the cause", || {
        foreign_router.get_status().reason.is_some_and(|reason| reason.contains("cluster_secret"))
    })
    .await;
    assert_eq!(cluster.create_client(0).list_routers().await.unwrap().len(), 1);

    let key = Secret::generate().to_signing_key();
    let client = OperatorClient::new(cluster.operator.router_urls.clone(), key).unwrap();
    let error = client.set_member(PublicKey([1; 32]), "", 1).await.unwrap_err().to_string();
    assert!(error.contains("not signed by this cluster's operator"), "{error}");
    cluster.assert_member_count(0).await;
}

/// Silence after which the leader no longer waits for a router.
const DISCONNECTION_TIMEOUT: Duration = Duration::from_secs(2);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn access_change_returns_only_after_a_delayed_follower_has_applied_it() {
    let cluster = Cluster::start(3, false).await;
    let (key, title) = (PublicKey([1; 32]), TitleId([1; 16]));
    let target = RevocationTarget::Delegate(key);
    for command in [
        Command::RemoveMember { key },
        Command::SetTakedown { title, is_taken_down: true },
        Command::Revoke { requester: key, title, target },
        Command::DeleteTitleVersion { requester: key, title, updated: Default::default() },
    ] {
        let (leader, started) = (cluster.find_leader().await, Instant::now());
        let (client, follower) = (cluster.create_client(leader), (leader + 1) % 3);
        // The follower acknowledges this entry, so its silence begins after `started`.
        cluster.create_client(follower).set_member(key, "", 1).await.unwrap();
        let previous_index = cluster.get_applied_index(follower);
        cluster.routers[follower].set_blocked(true, false);
        let execution = async {
            let result = client.execute(&command).await;
            (result, cluster.get_applied_index(follower), started.elapsed())
        };
        let healing = async {
            sleep(Duration::from_millis(300)).await;
            cluster.routers[follower].set_blocked(false, false);
        };
        let ((result, index, elapsed), ()) = tokio::join!(execution, healing);
        assert!(index > previous_index || elapsed >= DISCONNECTION_TIMEOUT, "{command:?}");
        if let Err(error) = result {
            assert!(error.to_string().contains("is not in the catalog"), "{error}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn access_change_succeeds_beside_a_partitioned_and_a_stopped_router() {
    let mut cluster = Cluster::start(5, false).await;
    let (leader, key) = (cluster.find_leader().await, PublicKey([1; 32]));
    let client = cluster.create_client((leader + 1) % 5);
    client.set_member(key, "", 1).await.unwrap();
    cluster.routers[(leader + 2) % 5].set_blocked(true, true);
    // Its successor never receives an acknowledgement from either router.
    cluster.routers.remove(leader).drain().await;
    client.execute(&Command::RemoveMember { key }).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deletion_of_a_title_that_was_never_deleted_is_no_repeat() {
    let cluster = Cluster::start(1, false).await;
    let client = cluster.create_client(0);
    let (requester, title) = (client.get_public_key(), TitleId([1; 16]));
    let command = Command::DeleteTitleVersion { requester, title, updated: Default::default() };
    let error = client.execute(&command).await.unwrap_err();
    assert!(error.to_string().contains("is not in the catalog"), "{error}");
}

/// Puts a firewall before the router. At each change of `drops`, it silently drops the established connections.
fn start_firewall(config: &mut RouterConfig, drops: watch::Sender<()>) {
    let listener = blindcast_native::bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    config.public_url = Some(format!("ws://{}", TcpListener::local_addr(&listener).unwrap()));
    let address = config.listen_address;
    tokio::spawn(async move {
        while let Ok((mut inbound, _)) = listener.accept().await {
            let mut drops = drops.subscribe();
            tokio::spawn(async move {
                let Ok(mut outbound) = TcpStream::connect(address).await else { return };
                outbound.set_nodelay(true).unwrap();
                tokio::select! {
                    _ = copy_bidirectional(&mut inbound, &mut outbound) => {}
                    _ = drops.changed() => std::future::pending().await,
                }
            });
        }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_keeps_its_term_when_a_firewall_drops_the_established_connections() {
    let drops = watch::Sender::new(());
    let cluster =
        Cluster::start_with(3, false, |config| start_firewall(config, drops.clone())).await;
    let leader = &cluster.routers[cluster.find_leader().await];
    let expected = leader.get_status().catalog.term;
    drops.send_replace(());
    sleep(Duration::from_secs(4)).await;
    assert_eq!((leader.get_status().is_leader, leader.get_status().catalog.term), (true, expected));
}
