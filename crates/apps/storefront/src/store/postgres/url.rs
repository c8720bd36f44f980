//! `--database-url`, and the TLS that it implies.

use std::{net::IpAddr, str::FromStr, sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio_postgres::config::{Host, SslMode, TargetSessionAttrs};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::servers::{CONNECT_TIMEOUT, Servers};

const DEFAULT_PORT: u16 = 5432;

/// Ends a connection whose peer's machine has died.
const NETWORK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(in crate::store) struct DatabaseUrl(pub(super) Arc<Servers>);

impl DatabaseUrl {
    /// Excludes the hosts that an earlier process with the data directory `directory` has left behind.
    pub(in crate::store) fn load_term(&self, directory: &std::path::Path, is_instance: bool) {
        *self.0.lock_term_record() = super::terms::TermRecord::load_from(directory, is_instance);
    }

    /// Admits those hosts again, for a process that replaces the database.
    pub(in crate::store) fn prepare_import(&self) {
        self.0.lock_term_record().is_importing = true;
    }
}

/// Returns one configuration for each host. The driver would give all of them one deadline.
fn split_hosts(config: &tokio_postgres::Config) -> anyhow::Result<Vec<tokio_postgres::Config>> {
    let (hosts, addresses, ports) =
        (config.get_hosts(), config.get_hostaddrs(), config.get_ports());
    ensure!(
        [0, hosts.len()].contains(&addresses.len()) && [0, 1, hosts.len()].contains(&ports.len()),
        "invalid --database-url: expected one port and one hostaddr for each of its {} hosts",
        hosts.len()
    );
    let mut shared = tokio_postgres::Config::new();
    config.get_user().map(|user| shared.user(user));
    config.get_password().map(|password| shared.password(password));
    config.get_dbname().map(|name| shared.dbname(name));
    config.get_options().map(|options| shared.options(options));
    shared.ssl_mode(config.get_ssl_mode()).ssl_negotiation(config.get_ssl_negotiation());
    shared.channel_binding(config.get_channel_binding()).application_name("blindcast-storefront");
    shared.target_session_attrs(match config.get_target_session_attrs() {
        // Only a host that accepts writes can be chosen.
        TargetSessionAttrs::Any if hosts.len() > 1 => TargetSessionAttrs::ReadWrite,
        attributes => attributes,
    });
    shared.tcp_user_timeout(NETWORK_TIMEOUT);
    shared.keepalives_idle(CONNECT_TIMEOUT).keepalives_interval(Duration::from_secs(1));
    let configs = hosts.iter().enumerate().map(|(index, host)| {
        let mut config = shared.clone();
        match host {
            Host::Tcp(name) => config.host(name),
            Host::Unix(path) => config.host_path(path),
        };
        addresses.get(index).map(|address| config.hostaddr(*address));
        config.port(*ports.get(index).or(ports.first()).unwrap_or(&DEFAULT_PORT));
        config
    });
    Ok(configs.collect())
}

fn is_local(config: &tokio_postgres::Config) -> bool {
    let is_local_host = |host: &Host| match host {
        Host::Tcp(name) => {
            name == "localhost" || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
        }
        Host::Unix(_) => true,
    };
    config.get_hosts().iter().all(is_local_host)
        && config.get_hostaddrs().iter().all(IpAddr::is_loopback)
}

/// Trusts the certificates in the file `path`, or else the system's.
fn configure_tls(path: Option<&str>) -> anyhow::Result<MakeRustlsConnect> {
    let certificates = match path {
        None | Some("system") => rustls_native_certs::load_native_certs().certs,
        Some(path) => (CertificateDer::pem_file_iter(path).and_then(Iterator::collect))
            .with_context(|| format!("cannot read sslrootcert {path:?}"))?,
    };
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = rustls::ClientConfig::builder_with_provider(provider);
    let builder = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots);
    Ok(MakeRustlsConnect::new(builder.with_no_client_auth()))
}

impl FromStr for DatabaseUrl {
    type Err = anyhow::Error;

    /// The database holds title keys, so only a local one is reached without verified TLS.
    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (base, query) = text.split_once('?').unwrap_or((text, ""));
        ensure!(
            base.starts_with("postgres://") || base.starts_with("postgresql://"),
            "invalid --database-url: expected postgres://USER:PASSWORD@HOST/NAME"
        );
        // The driver knows neither libpq's `sslrootcert` nor all values of `sslmode`.
        let (mut mode, mut root_path, mut other_pairs) = (None, None, Vec::new());
        for pair in query.split('&').filter(|pair| !pair.is_empty()) {
            match pair.split_once('=') {
                Some(("sslmode", value)) => mode = Some(value),
                Some(("sslrootcert", value)) => {
                    root_path = Some(percent_encoding::percent_decode_str(value).decode_utf8()?);
                }
                _ => other_pairs.push(pair),
            }
        }
        let mut config: tokio_postgres::Config = format!("{base}?{}", other_pairs.join("&"))
            .parse()
            .context("invalid --database-url")?;
        ensure!(!config.get_hosts().is_empty(), "invalid --database-url: it names no host");
        let has_tls = match mode {
            Some("require" | "verify-ca" | "verify-full") => true,
            None | Some("allow" | "prefer") => !is_local(&config) || root_path.is_some(),
            Some("disable") if is_local(&config) => false,
            Some("disable") => {
                bail!("sslmode=disable would send title keys to another host in plaintext")
            }
            Some(mode) => bail!("invalid --database-url: unknown sslmode {mode:?}"),
        };
        config.ssl_mode(if has_tls { SslMode::Require } else { SslMode::Disable });
        let tls = configure_tls(root_path.as_deref())?;
        Ok(Self(Servers::new(split_hosts(&config)?, tls).into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requires_tls_unless_every_host_is_local() {
        for (url, expected) in [
            ("postgres://user@localhost/films", Ok(SslMode::Disable)),
            ("postgres://user@[::1]:5433/films?sslmode=verify-full", Ok(SslMode::Require)),
            ("postgres:///films?host=/run/postgresql", Ok(SslMode::Disable)),
            ("postgres://db.example.org/films?sslmode=prefer", Ok(SslMode::Require)),
            ("postgres://localhost,db.example.org/films", Ok(SslMode::Require)),
            ("postgres://localhost/films?hostaddr=192.0.2.1", Ok(SslMode::Require)),
            ("postgres://user:secret@db.example.org/films?sslmode=disable", Err("plaintext")),
            ("mysql://user:secret@localhost/films", Err("expected postgres://")),
        ] {
            match (url.parse::<DatabaseUrl>(), expected) {
                (Ok(parsed), Ok(mode)) => {
                    assert_eq!(parsed.0.configs[0].get_ssl_mode(), mode, "{url}")
                }
                (Err(error), Err(cause)) => {
                    let message = format!("{error:#}");
                    assert!(message.contains(cause) && !message.contains("secret"), "{message}");
                }
                _ => panic!("{url}: expected {expected:?}"),
            }
        }
    }
}
