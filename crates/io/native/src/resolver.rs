//! Host name lookups that survive silent, slow and failed name servers.
//!
//! `getaddrinfo` waits 5 s for each silent server, has no cache, and occupies a thread meanwhile.
//! See `journal/name-resolution.md`.

use std::{
    collections::HashMap,
    fs, io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, LazyLock, Mutex, MutexGuard},
    time::{Duration, SystemTime},
};

use hickory_resolver::{
    Hosts, TokioResolver,
    config::{ResolveHosts, ResolverConfig, ResolverOpts},
    net::{NetError, runtime::TokioRuntimeProvider},
    proto::{
        op::Query,
        rr::{Name, RecordType},
    },
    system_conf::read_system_conf,
};
use tokio::{runtime::Runtime, time::timeout};

/// Wait for the renewal of expired addresses, after which they are used again (RFC 8767).
const RENEWAL_TIMEOUT: Duration = Duration::from_millis(200);

const CONFIGURATION_PATHS: [&str; 2] = ["/etc/resolv.conf", "/etc/hosts"];

/// Lookups outlive their callers and those callers' runtimes, so that a late answer is still cached.
static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("resolver").enable_all().build()
});

/// Returns the addresses of `host`, which is a name or an IP address, with `port`.
pub async fn resolve_host(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    let addresses = match host.trim_matches(['[', ']']).parse() {
        Ok(address) => vec![address],
        Err(_) => (get_system_resolver()?.resolve_name(host).await)
            .map_err(|error| io::Error::other(format!("cannot resolve {host:?}: {error}")))?,
    };
    Ok(addresses.into_iter().map(|address| SocketAddr::new(address, port)).collect())
}

/// Reads the system's configuration again whenever its files have changed.
fn get_system_resolver() -> io::Result<Arc<Resolver>> {
    type ModificationTimes = [Option<SystemTime>; CONFIGURATION_PATHS.len()];
    static CURRENT: Mutex<Option<(ModificationTimes, Arc<Resolver>)>> = Mutex::new(None);

    let times = CONFIGURATION_PATHS.map(|path| fs::metadata(path).and_then(|m| m.modified()).ok());
    let mut current = CURRENT.lock().expect("no code panics while it holds the lock");
    if let Some((_, resolver)) = current.as_ref().filter(|(loaded, _)| *loaded == times) {
        return Ok(resolver.clone());
    }
    // A machine may lack either file, and resolve its names through the other.
    let (config, options) = read_system_conf().unwrap_or_else(|error| {
        tracing::warn!("no name server is configured: {error}");
        (ResolverConfig::from_parts(None, Vec::new(), Vec::new()), ResolverOpts::default())
    });
    let previous = current.as_ref().map(|(_, resolver)| &**resolver);
    let hosts = Hosts::from_system().unwrap_or_default();
    let resolver = Resolver::new(config, options, hosts, previous)?;
    Ok(current.insert((times, Arc::new(resolver))).1.clone())
}

/// The latest answer for each name, without expiry. A process resolves only its servers' names.
type KnownAddresses = HashMap<Name, Vec<IpAddr>>;

struct Resolver {
    hosts: Hosts,
    client: TokioResolver,
    /// Outlasts a change of the configuration, which may happen while no server answers.
    known_addresses: Arc<Mutex<KnownAddresses>>,
}

impl Resolver {
    fn new(
        mut config: ResolverConfig,
        mut options: ResolverOpts,
        hosts: Hosts,
        previous: Option<&Self>,
    ) -> io::Result<Self> {
        // All servers are asked at once, so a public one must not deny a private one's names.
        options.num_concurrent_reqs = config.name_servers.len();
        for server in &mut config.name_servers {
            server.trust_negative_responses = false;
        }
        // The library would still ask the servers for the address family that `hosts` lacks.
        options.use_hosts_file = ResolveHosts::Never;
        let builder = TokioResolver::builder_with_config(config, TokioRuntimeProvider::default());
        let client = builder.with_options(options).build().map_err(io::Error::other)?;
        let known_addresses = previous.map_or_else(Arc::default, |old| old.known_addresses.clone());
        Ok(Self { hosts, client, known_addresses })
    }

    async fn resolve_name(self: Arc<Self>, name: &str) -> io::Result<Vec<IpAddr>> {
        // The library's default conversion refuses underscores, which containers' names have.
        let name = Name::from_str_relaxed(name).map_err(io::Error::other)?;
        let static_addresses = self.list_static_addresses(&name);
        if !static_addresses.is_empty() {
            return Ok(static_addresses);
        }
        let known = self.lock_known_addresses().get(&name).cloned();
        let runtime = RUNTIME.as_ref().map_err(io::Error::other)?;
        let lookup = runtime.spawn(self.query_servers(name));
        match known {
            None => lookup.await?.map_err(io::Error::other),
            Some(known) => match timeout(RENEWAL_TIMEOUT, lookup).await {
                Ok(Ok(Ok(renewed))) => Ok(renewed),
                _ => Ok(known),
            },
        }
    }

    fn list_static_addresses(&self, name: &Name) -> Vec<IpAddr> {
        let lookups = [RecordType::AAAA, RecordType::A]
            .map(|kind| self.hosts.lookup_static_host(&Query::query(name.clone(), kind)));
        let records = lookups.iter().flatten().flat_map(|lookup| lookup.answers());
        records.filter_map(|record| record.data.ip_addr()).collect()
    }

    async fn query_servers(self: Arc<Self>, name: Name) -> Result<Vec<IpAddr>, NetError> {
        let (ipv6, ipv4) = tokio::join!(
            self.client.lookup(name.clone(), RecordType::AAAA),
            self.client.lookup(name.clone(), RecordType::A)
        );
        if let (Err(_), Err(error)) = (&ipv6, &ipv4) {
            return Err(error.clone());
        }
        let (mut known, mut addresses) = (self.lock_known_addresses(), Vec::new());
        for (result, is_ipv6) in [(ipv6, true), (ipv4, false)] {
            match result {
                Ok(lookup) => addresses
                    .extend(lookup.answers().iter().filter_map(|record| record.data.ip_addr())),
                Err(error) if error.is_no_records_found() => {}
                // The other family's answer may come from the cache, while no server answers.
                Err(_) => addresses.extend(
                    known
                        .get(&name)
                        .into_iter()
                        .flatten()
                        .filter(|address| address.is_ipv6() == is_ipv6),
                ),
            }
        }
        known.insert(name, addresses.clone());
        Ok(addresses)
    }

    fn lock_known_addresses(&self) -> MutexGuard<'_, KnownAddresses> {
        self.known_addresses.lock().expect("no code panics while it holds the lock")
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, Ipv6Addr};

    use hickory_resolver::{
        config::NameServerConfig,
        proto::{
            op::{Message, ResponseCode},
            rr::{RData, Record},
        },
    };
    use tokio::{net::UdpSocket, sync::watch};

    use super::*;

    const NAME: &str = "router.example.org";
    const FIRST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
    const SECOND: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 3);

    #[derive(Clone, Copy)]
    enum Behavior {
        Silent,
        Deny,
        /// Fails questions for A records, and answers the others with the loopback address.
        AnswerIpv6,
        /// Answers with a TTL of 0, so that every lookup asks again.
        Answer(Ipv4Addr, Duration),
    }

    async fn start_server(behavior: Behavior) -> (NameServerConfig, watch::Sender<Behavior>) {
        let socket = Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap());
        let mut config = NameServerConfig::udp(Ipv4Addr::LOCALHOST.into());
        config.connections[0].port = socket.local_addr().unwrap().port();
        let (sender, receiver) = watch::channel(behavior);
        tokio::spawn(async move {
            let mut buffer = [0; 1500];
            while let Ok((length, client)) = socket.recv_from(&mut buffer).await {
                let mut response = Message::from_vec(&buffer[..length]).unwrap().into_response();
                let (query, mut delay) = (response.queries[0].clone(), Duration::ZERO);
                match *receiver.borrow() {
                    Behavior::Silent => continue,
                    Behavior::Deny => response.metadata.response_code = ResponseCode::NXDomain,
                    Behavior::AnswerIpv6 if query.query_type() == RecordType::A => {
                        response.metadata.response_code = ResponseCode::ServFail;
                    }
                    Behavior::AnswerIpv6 => {
                        let data = RData::AAAA(Ipv6Addr::LOCALHOST.into());
                        response.add_answer(Record::from_rdata(query.name().clone(), 0, data));
                    }
                    Behavior::Answer(address, answer_delay) => {
                        delay = answer_delay;
                        if query.query_type() == RecordType::A {
                            let data = RData::A(address.into());
                            response.add_answer(Record::from_rdata(query.name().clone(), 0, data));
                        }
                    }
                }
                let socket = socket.clone();
                tokio::spawn(async move {
                    tokio::time::sleep(delay).await;
                    socket.send_to(&response.to_vec().unwrap(), client).await.unwrap();
                });
            }
        });
        (config, sender)
    }

    /// Its timeout exceeds that of `resolve_test_name`, so no test passes by waiting for a server.
    fn create_resolver(servers: Vec<NameServerConfig>, hosts_text: &str) -> Arc<Resolver> {
        let (mut options, mut hosts) = (ResolverOpts::default(), Hosts::default());
        options.timeout = Duration::from_secs(600);
        hosts.read_hosts_conf(hosts_text.as_bytes()).unwrap();
        let config = ResolverConfig::from_parts(None, Vec::new(), servers);
        Arc::new(Resolver::new(config, options, hosts, None).unwrap())
    }

    async fn resolve_test_name(resolver: &Arc<Resolver>) -> io::Result<Vec<IpAddr>> {
        timeout(Duration::from_secs(20), resolver.clone().resolve_name(NAME)).await.unwrap()
    }

    #[tokio::test]
    async fn last_server_answers_beside_silent_or_denying_ones() {
        for behavior in [Behavior::Silent, Behavior::Deny] {
            let answer = Behavior::Answer(FIRST, Duration::from_millis(100));
            let mut servers = Vec::new();
            for behavior in [behavior, behavior, answer] {
                servers.push(start_server(behavior).await.0);
            }
            assert_eq!(resolve_test_name(&create_resolver(servers, "")).await.unwrap(), [FIRST]);
        }
    }

    #[tokio::test]
    async fn expired_addresses_are_used_until_they_are_renewed() {
        let (server, behavior) = start_server(Behavior::Answer(FIRST, Duration::ZERO)).await;
        let resolver = create_resolver(vec![server], "");
        assert_eq!(resolve_test_name(&resolver).await.unwrap(), [FIRST]);
        behavior.send_replace(Behavior::Answer(SECOND, 2 * RENEWAL_TIMEOUT));
        // The answers come after their callers have returned.
        let renewal = async { while resolve_test_name(&resolver).await.unwrap() != [SECOND] {} };
        timeout(Duration::from_secs(20), renewal).await.unwrap();
        behavior.send_replace(Behavior::Silent);
        assert_eq!(resolve_test_name(&resolver).await.unwrap(), [SECOND]);

        let config = ResolverConfig::from_parts(None, Vec::new(), Vec::new());
        let reloaded = Resolver::new(config, Default::default(), Hosts::default(), Some(&resolver));
        assert_eq!(resolve_test_name(&Arc::new(reloaded.unwrap())).await.unwrap(), [SECOND]);
    }

    #[tokio::test]
    async fn answer_for_one_address_family_keeps_the_addresses_of_the_other() {
        let (server, behavior) = start_server(Behavior::Answer(FIRST, Duration::ZERO)).await;
        let resolver = create_resolver(vec![server], "");
        assert_eq!(resolve_test_name(&resolver).await.unwrap(), [FIRST]);
        behavior.send_replace(Behavior::AnswerIpv6);
        let addresses = resolver.query_servers(Name::from_str_relaxed(NAME).unwrap()).await;
        assert_eq!(addresses.unwrap(), [IpAddr::from(Ipv6Addr::LOCALHOST), FIRST.into()]);
    }

    #[tokio::test]
    async fn hosts_file_needs_no_server() {
        let servers = vec![start_server(Behavior::Silent).await.0];
        let resolver = create_resolver(servers, &format!("{FIRST} {NAME}"));
        assert_eq!(resolve_test_name(&resolver).await.unwrap(), [FIRST]);
    }

    #[tokio::test]
    async fn name_may_have_an_underscore() {
        let (server, _behavior) = start_server(Behavior::Answer(FIRST, Duration::ZERO)).await;
        let resolver = create_resolver(vec![server], &format!("{SECOND} static_router"));
        assert_eq!(resolver.clone().resolve_name("router_1.example.org").await.unwrap(), [FIRST]);
        assert_eq!(resolver.resolve_name("static_router").await.unwrap(), [SECOND]);
    }

    #[tokio::test]
    async fn unknown_name_is_an_error() {
        let resolver = create_resolver(vec![start_server(Behavior::Deny).await.0], "");
        let error = resolve_test_name(&resolver).await.unwrap_err().to_string();
        assert!(error.contains(NAME), "{error}");
    }

    #[tokio::test]
    async fn resolves_localhost_and_literal_addresses() {
        let expected = SocketAddr::from((Ipv4Addr::LOCALHOST, 80));
        assert!(resolve_host("localhost", 80).await.unwrap().contains(&expected));
        assert_eq!(resolve_host("[::1]", 80).await.unwrap(), ["[::1]:80".parse().unwrap()]);
    }
}
