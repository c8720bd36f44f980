//! The choice of a server, and the check that one which is slow to answer is still alive
//! (journal/postgres-deadlines.md).

use std::{
    collections::BTreeMap,
    future::poll_fn,
    net::IpAddr,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use futures_util::{FutureExt, future::join_all};
use tokio::{sync::watch, time::timeout};
use tokio_postgres::{
    Client, Config, SimpleQueryMessage,
    config::{Host, TargetSessionAttrs},
    error::SqlState,
};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{
    session::convert_error,
    terms::{ADD_TERM_SQL, DISCARDED_TERM, HostState, Term, TermRecord, format_state_sql},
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
    /// When the connection was opened. The default if the hosts have no terms.
    state: HostState,
    /// It has been chosen although the instance had used a later term.
    is_restored: bool,
    /// Set whenever the connection sends or receives.
    has_traffic: Arc<AtomicBool>,
}

impl Backend {
    /// Returns whether the database is a restore of an earlier term, and still has that, which is `term`.
    pub(super) fn lacks_term(&self, term: Term) -> bool {
        self.is_restored && term == self.state.term
    }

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
    /// The index and the `server_start` of the host in use, or `None` if the next connection chooses one.
    chosen: Mutex<Option<(usize, String)>>,
    term_record: Mutex<TermRecord>,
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

fn join_errors(errors: impl IntoIterator<Item = ApiError>) -> ApiError {
    let mut causes = Vec::from_iter(errors.into_iter().map(|error| match error {
        ApiError::Storage(cause) | ApiError::Internal(cause) => cause,
        error => error.to_string(),
    }));
    causes.dedup();
    ApiError::Storage(causes.join("; "))
}

fn format_host_name(config: &Config) -> String {
    match &config.get_hosts()[0] {
        Host::Tcp(name) => format!("{name}:{}", config.get_ports()[0]),
        Host::Unix(path) => format!("{}:{}", path.display(), config.get_ports()[0]),
    }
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
            chosen: Mutex::default(),
            term_record: Mutex::default(),
            latest_failure: Mutex::default(),
            latest_probe: Default::default(),
            held_commit_count: watch::Sender::new(0),
        }
    }

    pub(super) fn lock_term_record(&self) -> MutexGuard<'_, TermRecord> {
        self.term_record.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_chosen(&self) -> MutexGuard<'_, Option<(usize, String)>> {
        self.chosen.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn is_chosen(&self, backend: &Backend) -> bool {
        let chosen = self.lock_chosen();
        !self.has_terms()
            || chosen.as_ref().is_some_and(|(index, _)| *index == backend.endpoint.host_index)
    }

    /// A single host is the operator's choice, and so is any standby that the URL asks for.
    pub(super) fn has_terms(&self) -> bool {
        self.configs.len() > 1
            && self.configs[0].get_target_session_attrs() == TargetSessionAttrs::ReadWrite
    }

    /// Fails if `term`, which a transaction on `backend` has read, has ended.
    pub(super) fn observe_term(&self, backend: &Backend, term: Term) -> ApiResult<()> {
        match self.has_terms() {
            true => self.lock_term_record().observe_term(term, &backend.state.name),
            false => Ok(()),
        }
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
    pub(super) async fn connect(&self, settings: &str) -> ApiResult<(Client, Backend)> {
        let result = self.open_best_host(settings).await;
        *self.lock_failure() = result.as_ref().err().map(|error| (error.clone(), Instant::now()));
        result
    }

    /// Asks only the chosen host while that runs without a restart in the current term.
    async fn open_best_host(&self, settings: &str) -> ApiResult<(Client, Backend)> {
        let (chosen, mut results) = (self.lock_chosen().clone(), Vec::new());
        if let Some((index, server_start)) = &chosen {
            match self.open_host(*index, settings).await {
                Ok((client, backend))
                    if !self.has_terms()
                        || backend.state.server_start == *server_start
                            && backend.state.term.term >= self.lock_term_record().get_term() =>
                {
                    return Ok((client, backend));
                }
                result => results.push(result),
            }
        }
        results.extend(self.open_other_hosts(chosen.map(|(index, _)| index), settings).await);
        let mut errors = Vec::new();
        let mut hosts = Vec::from_iter(
            results
                .into_iter()
                .filter_map(|result| result.map_err(|error| errors.push(error)).ok()),
        );
        let states = Vec::from_iter(hosts.iter().map(|(_, backend)| &backend.state));
        let record = self.lock_term_record();
        let choice = match (states.is_empty(), self.has_terms()) {
            (true, _) => return Err(join_errors(errors)),
            (false, true) => record.choose_host(&states),
            (false, false) => Ok(0),
        };
        let index = choice.map_err(|error| join_errors(errors.into_iter().chain([error])))?;
        let (client, mut backend) = hosts.swap_remove(index);
        backend.is_restored = self.has_terms() && backend.state.term.term < record.get_term();
        *self.lock_chosen() =
            Some((backend.endpoint.host_index, backend.state.server_start.clone()));
        Ok((client, backend))
    }

    async fn open_other_hosts(
        &self,
        excluded_index: Option<usize>,
        settings: &str,
    ) -> Vec<ApiResult<(Client, Backend)>> {
        let indices = (0..self.configs.len()).filter(|index| Some(*index) != excluded_index);
        join_all(indices.map(|index| self.open_host(index, settings))).await
    }

    /// Takes the first address of the host that answers.
    async fn open_host(&self, host_index: usize, settings: &str) -> ApiResult<(Client, Backend)> {
        let mut errors = Vec::new();
        for config in resolve_addresses(&self.configs[host_index]).await? {
            match limit_duration(self.open_backend(Endpoint { config, host_index }, settings)).await
            {
                Ok(connection) => return Ok(connection),
                Err(error) => errors.push(error),
            }
        }
        Err(join_errors(errors))
    }

    /// Discards each other host that accepts writes, unless it may be the better one: the next connection
    /// then chooses again. `commit_write` returns the state of the host in use after a commit there.
    pub(super) async fn discard_other_hosts(
        &self,
        commit_write: impl Future<Output = ApiResult<String>>,
    ) -> ApiResult<()> {
        let chosen = self.lock_chosen().clone().filter(|_| self.has_terms());
        let Some((index, server_start)) = chosen else { return Ok(()) };
        // A former primary may wait for the synchronous standby that it no longer has.
        let hosts = self.open_other_hosts(Some(index), "SET synchronous_commit = local").await;
        let is_rival = |state: &HostState| {
            !state.is_discarded()
                && !state.server_start.is_empty()
                && state.server_start != server_start
        };
        let rivals =
            Vec::from_iter(hosts.into_iter().flatten().filter(|(_, host)| is_rival(&host.state)));
        if rivals.is_empty() {
            return Ok(());
        }
        // The order matters: after an ordinary failover, the former primary commits nothing more.
        let own = HostState::from_json(&commit_write.await?)?;
        for (client, Backend { state, .. }) in rivals {
            if own.server_start != server_start {
                break;
            } else if state.term.term > own.term.term || state.has_outlasted(&own) {
                *self.lock_chosen() = None;
                continue;
            }
            let sql = format!(
                "{ADD_TERM_SQL}; UPDATE schema_version SET term = {DISCARDED_TERM} WHERE term = {}",
                state.term.term
            );
            limit_duration(async { client.batch_execute(&sql).await.map_err(convert_error) })
                .await?;
            tracing::warn!(
                host = state.name,
                "a second PostgreSQL host accepts writes: make it a standby"
            );
        }
        Ok(())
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
        let read_value = async |sql: &str| {
            let messages = client.simple_query(sql).await?;
            Ok(list_rows(&messages).last().and_then(|mut row| row.pop()).unwrap_or_default())
        };
        let process_id =
            read_value(&format!("{sql}; SELECT pg_backend_pid()")).await.map_err(convert_error)?;
        let mut state = HostState::default();
        if self.has_terms() {
            state = match read_value(&format_state_sql()).await {
                Ok(text) => HostState::from_json(&text)?,
                Err::<_, tokio_postgres::Error>(error)
                    if error.code() == Some(&SqlState::UNDEFINED_TABLE) =>
                {
                    state
                }
                Err(error) => return Err(convert_error(error)),
            };
            state.name = format_host_name(&endpoint.config);
        }
        Ok((client, Backend { endpoint, process_id, state, is_restored: false, has_traffic }))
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
            self.lock_chosen().take_if(|(index, _)| *index == endpoint.host_index);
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
