//! HTTP clients, and requests to routers.

use std::time::Duration;

use anyhow::anyhow;
use blindcast_native::{parse_router_url, resolve_host};
use reqwest::{
    Certificate, ClientBuilder, Url,
    dns::{Addrs, Name, Resolve, Resolving},
    redirect::Policy,
};

/// Time after which a router closes an idle HTTP connection.
pub const ROUTER_IDLE_TIMEOUT: Duration = Duration::from_secs(15);

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

struct HostResolver;

impl Resolve for HostResolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(
            async move { Ok(Box::new(resolve_host(name.as_str(), 0).await?.into_iter()) as Addrs) },
        )
    }
}

/// Prepares a client that follows no redirect, and resolves names with [`resolve_host`].
pub fn create_client_builder() -> ClientBuilder {
    ClientBuilder::new().dns_resolver(HostResolver).redirect(Policy::none())
}

/// Prepares a client of routers that trusts the system's certificate authorities and `certificates_pem`.
pub fn configure_client(certificates_pem: Option<&[u8]>) -> reqwest::Result<ClientBuilder> {
    let certificates = certificates_pem.map(Certificate::from_pem_bundle).transpose()?;
    Ok(create_client_builder()
        .no_proxy()
        .connect_timeout(CONNECT_TIMEOUT)
        // A connection that the router is about to close is not reused.
        .pool_idle_timeout(ROUTER_IDLE_TIMEOUT / 2)
        .tls_certs_merge(certificates.unwrap_or_default()))
}

/// Returns the HTTP URL of the absolute `path` on the router whose WebSocket URL is `router_url`.
pub fn to_http_url(router_url: &str, path: &str) -> anyhow::Result<Url> {
    parse_router_url(router_url).map_err(|message| anyhow!(message))?;
    let url = Url::parse(&router_url.replacen("ws", "http", 1))?;
    Ok(url.join(path)?)
}
