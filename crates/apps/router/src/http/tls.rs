//! TLS for the listener, and the HTTP client of routers and of the operator.

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Context;
use blindcast_process::http::configure_client;
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs::default_provider,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

use crate::{TlsConfig, config::read_file};

/// A renewed certificate is in use after at most this time, without a restart.
const RELOAD_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct ReloadingAcceptor {
    config: TlsConfig,
    acceptor: TlsAcceptor,
    loaded: Instant,
}

impl ReloadingAcceptor {
    pub(super) fn new(config: TlsConfig) -> anyhow::Result<Self> {
        Ok(Self { acceptor: load_acceptor(&config)?, config, loaded: Instant::now() })
    }

    pub(super) fn get_acceptor(&mut self, now: Instant) -> TlsAcceptor {
        if now - self.loaded >= RELOAD_INTERVAL {
            self.loaded = now;
            match load_acceptor(&self.config) {
                Ok(acceptor) => self.acceptor = acceptor,
                Err(error) => tracing::error!("keeping the previous certificate: {error:#}"),
            }
        }
        self.acceptor.clone()
    }
}

fn load_acceptor(config: &TlsConfig) -> anyhow::Result<TlsAcceptor> {
    let (chain_path, key_path) = (&config.certificate_file, &config.private_key_file);
    let chain = CertificateDer::pem_slice_iter(&read_file(chain_path)?)
        .collect::<Result<_, _>>()
        .with_context(|| format!("invalid certificate file {}", chain_path.display()))?;
    let key = PrivateKeyDer::from_pem_slice(&read_file(key_path)?)
        .with_context(|| format!("invalid private key file {}", key_path.display()))?;
    let server_config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .with_context(|| {
            format!("cannot use {} with {}", chain_path.display(), key_path.display())
        })?;
    Ok(Arc::new(server_config).into())
}

/// Returns a client that trusts the system's certificate authorities and those in the given file.
pub(crate) fn create_client(certificates_file: Option<&Path>) -> anyhow::Result<reqwest::Client> {
    let certificates = certificates_file.map(read_file).transpose()?;
    let builder = configure_client(certificates.as_deref());
    Ok(builder.context("invalid trusted_certificates_file")?.build()?)
}

#[cfg(test)]
mod tests {
    use tokio_rustls::{
        TlsConnector,
        rustls::{ClientConfig, RootCertStore},
    };

    use super::*;

    /// Writes a new certificate, and returns a client that trusts no other.
    fn renew_certificate(config: &TlsConfig) -> TlsConnector {
        let certified = rcgen::generate_simple_self_signed(["router".to_owned()]).unwrap();
        std::fs::write(&config.certificate_file, certified.cert.pem()).unwrap();
        std::fs::write(&config.private_key_file, certified.signing_key.serialize_pem()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(certified.cert.der().clone()).unwrap();
        let builder = ClientConfig::builder_with_provider(Arc::new(default_provider()));
        let builder = builder.with_safe_default_protocol_versions().unwrap();
        Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into()
    }

    async fn can_connect(client: &TlsConnector, acceptor: TlsAcceptor) -> bool {
        let (client_end, server_end) = tokio::io::duplex(1 << 16);
        let connection = client.connect("router".try_into().unwrap(), client_end);
        tokio::join!(connection, acceptor.accept(server_end)).0.is_ok()
    }

    #[tokio::test]
    async fn serves_a_renewed_certificate_once_both_files_match() {
        let directory = tempfile::tempdir().unwrap();
        let config = TlsConfig {
            certificate_file: directory.path().join("certificate.pem"),
            private_key_file: directory.path().join("key.pem"),
        };
        let old_client = renew_certificate(&config);
        let old_key = std::fs::read(&config.private_key_file).unwrap();
        let mut tls = ReloadingAcceptor::new(config.clone()).unwrap();
        let start = Instant::now();

        renew_certificate(&config);
        std::fs::write(&config.private_key_file, old_key).unwrap();
        assert!(can_connect(&old_client, tls.get_acceptor(start + RELOAD_INTERVAL)).await);

        let new_client = renew_certificate(&config);
        assert!(can_connect(&new_client, tls.get_acceptor(start + 2 * RELOAD_INTERVAL)).await);
        assert!(!can_connect(&old_client, tls.get_acceptor(start + 2 * RELOAD_INTERVAL)).await);
    }
}
