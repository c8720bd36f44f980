//! The choice of a server, and the check that one which is slow to answer is still alive
//! (journal/postgres-deadlines.md).

use std::{
    collections::BTreeMap,
    future::poll_fn,
    net::IpAddr,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use futures_util::FutureExt;
use tokio::{sync::watch, time::timeout};
use tokio_postgres::{Client, Config, SimpleQueryMessage, config::Host, error::SqlState};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{
    session::convert_error,
    timelines::{HostRank, TIMELINE_SQL, Timeline, TimelineRecord, USE_SQL},
};
use crate::error::{ApiError, ApiResult};

/// For a host's name, and for the handshake and first query at each of its addresses.
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a statement runs before its server is probed, and the time between further probes.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// Gives each backend's process ID, whether it waits for a standby, and whether it has been idle for
/// over a second, which is not so between the statements of one round trip.
const BACKENDS_SQL: &str = "SELECT pid, wait_event = 'SyncRep',
        state LIKE 'idle%' AND state_change < now() - interval '1 s'
    FROM pg_stat_activity WHERE application_name = current_setting('application_name')";

/// One address of one host.
#[derive(Clone)]
struct Endpoint {
    config: Config,
    host_index: usize,
}

/// The server's end of a connection.
pub(super) struct Backend {
    endpoint: Endpoint,
    process_id: String,
    /// `None` if the URL has one host, which is the operator's choice.
    timeline: Option<Timeline>,
    rank: HostRank,
    /// Set whenever the connection sends or receives.
    has_traffic: Arc<AtomicBool>,
}

impl Backend {
    /// Returns whether the connection has sent or received anything since the previous call.
    pub(super) fn take_traffic(&self) -> bool {
        self.has_traffic.swap(false, Ordering::Relaxed)
    }
}

/// What a probe shows of a statement's backend.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BackendState {
    /// It works on the statement, or the server does not tell.
    Running,
    /// Its commit waits for a synchronous standby.
    Held,
    /// It waits for a statement, or is gone.
    Idle,
}

/// The storefront's backends by process ID, or `None` if the server refuses the connection itself, as
/// at its `max_connections`.
type Backends = Option<BTreeMap<String, BackendState>>;

/// The hosts of one `--database-url`, and what its connections have found out about them.
pub(super) struct Servers {
    /// One for each host.
    pub(super) configs: Vec<Config>,
    tls: MakeRustlsConnect,
    /// That of the latest connection, which the next one tries first.
    host_index: AtomicUsize,
    timeline_record: Mutex<TimelineRecord>,
    /// Why no host could be reached, and when the last had been tried.
    latest_failure: Mutex<Option<(ApiError, Instant)>>,
    /// Locked during a probe, so that all slow statements share one connection.
    latest_probe: tokio::sync::Mutex<Option<(Config, Instant, ApiResult<Backends>)>>,
    /// The commits that have waited for a synchronous standby for `PROBE_INTERVAL` or longer.
    pub(super) held_commit_count: watch::Sender<usize>,
}

/// Counts toward `held_commit_count` until it is dropped.
pub(super) struct HeldCommit<'a>(&'a Servers);

impl Drop for HeldCommit<'_> {
    fn drop(&mut self) {
        self.0.held_commit_count.send_modify(|count| *count -= 1);
    }
}

async fn limit_duration<T>(request: impl Future<Output = ApiResult<T>>) -> ApiResult<T> {
    timeout(CONNECT_TIMEOUT, request).await.unwrap_or_else(|_| {
        Err(ApiError::Storage(format!("PostgreSQL has not answered within {CONNECT_TIMEOUT:?}")))
    })
}

/// Returns one configuration for each address of the one host of `config`.
async fn resolve_addresses(config: &Config) -> ApiResult<Vec<Config>> {
    let ([Host::Tcp(name)], []) = (config.get_hosts(), config.get_hostaddrs()) else {
        return Ok(vec![config.clone()]);
    };
    let addresses = match timeout(CONNECT_TIMEOUT, blindcast_native::resolve_host(name, 0)).await {
        Ok(result) => result.map_err(|error| error.to_string()),
        Err(_) => Err(format!("cannot resolve {name:?} within {CONNECT_TIMEOUT:?}")),
    };
    let add_address = |address: IpAddr| config.clone().hostaddr(address).clone();
    Ok(addresses.map_err(ApiError::Storage)?.iter().map(|each| add_address(each.ip())).collect())
}

fn list_rows(messages: &[SimpleQueryMessage]) -> impl Iterator<Item = Vec<String>> {
    messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|index| row.get(index).unwrap_or_default().into()).collect())
        }
        _ => None,
    })
}

impl Servers {
    pub(super) fn new(configs: Vec<Config>, tls: MakeRustlsConnect) -> Self {
        Self {
            configs,
            tls,
            host_index: AtomicUsize::new(0),
            timeline_record: Mutex::default(),
            latest_failure: Mutex::default(),
            latest_probe: Default::default(),
            held_commit_count: watch::Sender::new(0),
        }
    }

    pub(super) fn lock_timeline_record(&self) -> MutexGuard<'_, TimelineRecord> {
        self.timeline_record.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn is_chosen(&self, backend: &Backend) -> bool {
        backend.endpoint.host_index == self.host_index.load(Ordering::Relaxed)
    }

    fn lock_failure(&self) -> MutexGuard<'_, Option<(ApiError, Instant)>> {
        self.latest_failure.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Fails if no host could be reached after `time`, and none has been since.
    pub(super) fn check_failure_since(&self, time: Instant) -> ApiResult<()> {
        match &*self.lock_failure() {
            Some((error, failed_at)) if *failed_at > time => Err(error.clone()),
            _ => Ok(()),
        }
    }

    /// Opens a connection, which the current runtime drives, and runs `settings` on it.
    ///
    /// The first connection tries every host, and takes the highest rank. Later ones stay with that
    /// host until it fails.
    pub(super) async fn connect(&self, settings: &str) -> ApiResult<(Client, Backend)> {
        let (first_index, count) = (self.host_index.load(Ordering::Relaxed), self.configs.len());
        let (mut causes, mut best) = (Vec::new(), None::<(Client, Backend)>);
        'hosts: for host_index in (first_index..count).chain(0..first_index) {
            let configs = resolve_addresses(&self.configs[host_index]).await;
            for config in configs.map_err(|error| causes.push(error)).unwrap_or_default() {
                let endpoint = Endpoint { config, host_index };
                let result = limit_duration(self.open_backend(endpoint, settings)).await;
                let record = self.lock_timeline_record();
                let result =
                    result.and_then(|pair| record.check_timeline(pair.1.timeline).map(|()| pair));
                let (client, backend) = match result {
                    Ok(connection) => connection,
                    Err(error) => {
                        causes.push(error);
                        continue;
                    }
                };
                let timeline = backend.timeline;
                if best.as_ref().is_none_or(|(_, best)| backend.rank > best.rank) {
                    best = Some((client, backend));
                }
                if timeline.is_none() || record.has_connected {
                    break 'hosts;
                }
            }
        }
        if let Some((client, backend)) = best {
            let adoption = self.lock_timeline_record().adopt_timeline(backend.timeline);
            if adoption.map_err(|error| causes.push(error)).is_ok() {
                self.host_index.store(backend.endpoint.host_index, Ordering::Relaxed);
                *self.lock_failure() = None;
                return Ok((client, backend));
            }
        }
        let mut causes = Vec::from_iter(causes.into_iter().map(|error| match error {
            ApiError::Storage(cause) | ApiError::Internal(cause) => cause,
            error => error.to_string(),
        }));
        causes.dedup();
        let error = ApiError::Storage(causes.join("; "));
        *self.lock_failure() = Some((error.clone(), Instant::now()));
        Err(error)
    }

    async fn open_backend(&self, endpoint: Endpoint, sql: &str) -> ApiResult<(Client, Backend)> {
        let (client, mut connection) =
            endpoint.config.connect(self.tls.clone()).await.map_err(convert_error)?;
        let has_traffic = Arc::new(AtomicBool::new(false));
        let flag = has_traffic.clone();
        // The task is woken only by its socket and by requests.
        tokio::spawn(poll_fn(move |context| {
            flag.store(true, Ordering::Relaxed);
            connection.poll_unpin(context)
        }));
        let timeline_sql = if self.configs.len() > 1 { TIMELINE_SQL } else { "NULL" };
        let sql = format!("{sql}; SELECT pg_backend_pid(), {timeline_sql}");
        let messages = client.simple_query(&sql).await.map_err(convert_error)?;
        let mut values = list_rows(&messages).last().unwrap_or_default().into_iter();
        let process_id = values.next().unwrap_or_default();
        let timeline = values.next().and_then(|text| Timeline::from_text(&text));
        let mut rank = HostRank::default();
        if let Some(timeline) = timeline {
            rank = match client.simple_query(USE_SQL).await {
                Ok(messages) => {
                    HostRank::from_row(&list_rows(&messages).last().unwrap_or_default(), timeline)
                }
                Err(error) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => rank,
                Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
                    HostRank::LOCKED
                }
                Err(error) => return Err(convert_error(error)),
            };
        }
        Ok((client, Backend { endpoint, process_id, timeline, rank, has_traffic }))
    }

    async fn list_backends(&self, endpoint: &Endpoint) -> ApiResult<Backends> {
        let (client, connection) = match endpoint.config.connect(self.tls.clone()).await {
            Err(error) if error.as_db_error().is_some() => return Ok(None),
            result => result.map_err(convert_error)?,
        };
        let messages = tokio::select! {
            messages = client.simple_query(BACKENDS_SQL) => messages.map_err(convert_error)?,
            _ = connection => return Err(ApiError::Storage("connection closed".into())),
        };
        let get_state = |row: &[String]| match (&*row[1], &*row[2]) {
            ("t", _) => BackendState::Held,
            (_, "t") => BackendState::Idle,
            _ => BackendState::Running,
        };
        Ok(Some(list_rows(&messages).map(|row| (row[0].clone(), get_state(&row))).collect()))
    }

    pub(super) fn count_held_commit(&self) -> HeldCommit<'_> {
        self.held_commit_count.send_modify(|count| *count += 1);
        HeldCommit(self)
    }

    /// Fails if the server at `endpoint` does not answer a new connection.
    pub(super) async fn probe_backend(
        &self,
        Backend { endpoint, process_id, .. }: &Backend,
    ) -> ApiResult<BackendState> {
        let (start, mut latest) = (Instant::now(), self.latest_probe.lock().await);
        let recent = (latest.take()).filter(|(config, time, _)| {
            *config == endpoint.config && *time + PROBE_INTERVAL / 2 > start
        });
        let probe = match recent {
            Some(probe) => probe,
            None => {
                let result = limit_duration(self.list_backends(endpoint)).await;
                (endpoint.config.clone(), Instant::now(), result)
            }
        };
        let backends = latest.insert(probe).2.as_ref().map_err(|error| {
            // The next connection starts with another host.
            let (index, order) = (endpoint.host_index, Ordering::Relaxed);
            _ = self.host_index.compare_exchange(
                index,
                (index + 1) % self.configs.len(),
                order,
                order,
            );
            error.clone()
        })?;
        Ok(backends.as_ref().map_or(BackendState::Running, |backends| {
            backends.get(process_id).copied().unwrap_or(BackendState::Idle)
        }))
    }
}

#[cfg(test)]
mod tests {
    /// The driver would otherwise call `getaddrinfo`, which waits 5 s for each silent name server.
    #[test]
    fn driver_gets_the_addresses_of_a_host_name() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let config = "host=localhost".parse().unwrap();
        let configs = runtime.block_on(super::resolve_addresses(&config)).unwrap();
        let addresses = Vec::from_iter(configs.iter().flat_map(|config| config.get_hostaddrs()));
        assert!(!configs.is_empty() && addresses.len() == configs.len(), "{addresses:?}");
        assert!(addresses.iter().all(|address| address.is_loopback()), "{addresses:?}");
    }
}
