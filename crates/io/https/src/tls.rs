//! TLS for a listener.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, ensure};
use hyper::Uri;
use serde::{Deserialize, Serialize};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        client::verify_server_name,
        crypto::aws_lc_rs::default_provider,
        pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
        server::ParsedCertificate,
    },
};
use x509_cert::{Certificate, der::Decode, time::Time};

/// A renewed certificate is in use after at most this time, without a restart.
const RELOAD_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub certificate_file: PathBuf,
    pub private_key_file: PathBuf,
}

impl TlsConfig {
    /// Fails if the certificate has expired or does not name the host of `url`. Its issuer is not checked.
    pub fn check_certificate(&self, url: &str) -> anyhow::Result<()> {
        let (chain, expiry) = read_chain(&self.certificate_file)?;
        let path = self.certificate_file.display();
        ensure!(
            SystemTime::UNIX_EPOCH + expiry.to_unix_duration() > SystemTime::now(),
            "the certificate in {path} expired at {expiry}"
        );
        let uri: Uri = url.parse()?;
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
        let describe_error = || format!("the certificate in {path} is not valid for {url}");
        let name = ServerName::try_from(host).with_context(describe_error)?;
        ParsedCertificate::try_from(&chain[0])
            .and_then(|leaf| verify_server_name(&leaf, &name))
            .with_context(describe_error)
    }
}

pub struct ReloadingAcceptor {
    config: TlsConfig,
    protocols: &'static [&'static str],
    acceptor: TlsAcceptor,
    loaded: Instant,
    /// Unix time at which the certificate in use expires.
    pub expiry_s: Arc<AtomicU64>,
}

impl ReloadingAcceptor {
    /// Offers `protocols` by ALPN, the preferred one first.
    pub fn new(config: TlsConfig, protocols: &'static [&'static str]) -> anyhow::Result<Self> {
        let (acceptor, expiry_s) = load_acceptor(&config, protocols)?;
        Ok(Self {
            acceptor,
            config,
            protocols,
            loaded: Instant::now(),
            expiry_s: Arc::new(expiry_s.into()),
        })
    }

    pub fn get_acceptor(&mut self, now: Instant) -> TlsAcceptor {
        if now - self.loaded >= RELOAD_INTERVAL {
            self.loaded = now;
            match load_acceptor(&self.config, self.protocols) {
                Ok((acceptor, expiry_s)) => {
                    self.acceptor = acceptor;
                    self.expiry_s.store(expiry_s, Ordering::Relaxed);
                }
                Err(error) => tracing::error!("keeping the previous certificate: {error:#}"),
            }
        }
        self.acceptor.clone()
    }
}

fn read_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Returns a chain that is not empty, and the expiry of its first certificate.
fn read_chain(path: &Path) -> anyhow::Result<(Vec<CertificateDer<'static>>, Time)> {
    let describe_error = || format!("invalid certificate file {}", path.display());
    let chain: Vec<_> = CertificateDer::pem_slice_iter(&read_file(path)?)
        .collect::<Result<_, _>>()
        .with_context(describe_error)?;
    let leaf = chain.first().and_then(|der| Certificate::from_der(der).ok());
    let expiry = leaf.with_context(describe_error)?.tbs_certificate().validity().not_after;
    Ok((chain, expiry))
}

/// Also returns the Unix time of the certificate's expiry.
fn load_acceptor(config: &TlsConfig, protocols: &[&str]) -> anyhow::Result<(TlsAcceptor, u64)> {
    let (chain_path, key_path) = (&config.certificate_file, &config.private_key_file);
    let (chain, expiry) = read_chain(chain_path)?;
    let key = PrivateKeyDer::from_pem_slice(&read_file(key_path)?)
        .with_context(|| format!("invalid private key file {}", key_path.display()))?;
    let mut server_config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .with_context(|| {
            format!("cannot use {} with {}", chain_path.display(), key_path.display())
        })?;
    server_config.alpn_protocols = protocols.iter().map(|name| name.as_bytes().to_vec()).collect();
    Ok((Arc::new(server_config).into(), expiry.to_unix_duration().as_secs()))
}

#[cfg(test)]
mod tests {
    use tokio_rustls::{
        TlsConnector,
        rustls::{ClientConfig, RootCertStore},
    };

    use super::*;

    /// Writes a new certificate, and returns a client that trusts no other.
    fn renew_certificate(config: &TlsConfig, expiry_year: i32) -> TlsConnector {
        let mut parameters =
            rcgen::CertificateParams::new(["router", "::1"].map(str::to_owned)).unwrap();
        parameters.not_after = rcgen::date_time_ymd(expiry_year, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        let certificate = parameters.self_signed(&key).unwrap();
        std::fs::write(&config.certificate_file, certificate.pem()).unwrap();
        std::fs::write(&config.private_key_file, key.serialize_pem()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(certificate.der().clone()).unwrap();
        let builder = ClientConfig::builder_with_provider(Arc::new(default_provider()));
        let builder = builder.with_safe_default_protocol_versions().unwrap();
        Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into()
    }

    async fn can_connect(client: &TlsConnector, acceptor: TlsAcceptor) -> bool {
        let (client_end, server_end) = tokio::io::duplex(1 << 16);
        let connection = client.connect("router".try_into().unwrap(), client_end);
        tokio::join!(connection, acceptor.accept(server_end)).0.is_ok()
    }

    fn create_config(directory: &Path) -> TlsConfig {
        TlsConfig {
            certificate_file: directory.join("certificate.pem"),
            private_key_file: directory.join("key.pem"),
        }
    }

    #[test]
    fn check_refuses_a_certificate_that_has_expired_or_names_another_host() {
        let directory = tempfile::tempdir().unwrap();
        let config = create_config(directory.path());
        let get_error = |url| config.check_certificate(url).unwrap_err().to_string();
        renew_certificate(&config, 2100);
        config.check_certificate("https://router:8443").unwrap();
        config.check_certificate("https://[::1]").unwrap();
        assert!(get_error("https://ruoter").ends_with("is not valid for https://ruoter"));
        renew_certificate(&config, 2020);
        assert!(get_error("https://router").contains("expired at 2020-01-01"));
    }

    #[tokio::test]
    async fn serves_a_renewed_certificate_once_both_files_match() {
        let directory = tempfile::tempdir().unwrap();
        let config = create_config(directory.path());
        let old_client = renew_certificate(&config, 2100);
        let old_key = std::fs::read(&config.private_key_file).unwrap();
        let mut tls = ReloadingAcceptor::new(config.clone(), &[]).unwrap();
        let start = Instant::now();

        renew_certificate(&config, 2101);
        std::fs::write(&config.private_key_file, old_key).unwrap();
        assert!(can_connect(&old_client, tls.get_acceptor(start + RELOAD_INTERVAL)).await);
        assert_eq!(tls.expiry_s.load(Ordering::Relaxed), 4_102_444_800);

        let new_client = renew_certificate(&config, 2101);
        assert!(can_connect(&new_client, tls.get_acceptor(start + 2 * RELOAD_INTERVAL)).await);
        assert_eq!(tls.expiry_s.load(Ordering::Relaxed), 4_133_980_800);
        assert!(!can_connect(&old_client, tls.get_acceptor(start + 2 * RELOAD_INTERVAL)).await);
    }
}
