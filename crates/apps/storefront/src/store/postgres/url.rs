//! `--database-url`, and the TLS that it implies.

use std::{net::IpAddr, str::FromStr, sync::Arc};

use anyhow::{Context, bail, ensure};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

#[derive(Clone)]
pub(in crate::store) struct DatabaseUrl {
    pub(super) config: tokio_postgres::Config,
    pub(super) tls: MakeRustlsConnect,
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
        config.application_name("blindcast-storefront");
        Ok(Self { config, tls: configure_tls(root_path.as_deref())? })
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
                (Ok(parsed), Ok(mode)) => assert_eq!(parsed.config.get_ssl_mode(), mode, "{url}"),
                (Err(error), Err(cause)) => {
                    let message = format!("{error:#}");
                    assert!(message.contains(cause) && !message.contains("secret"), "{message}");
                }
                _ => panic!("{url}: expected {expected:?}"),
            }
        }
    }
}
