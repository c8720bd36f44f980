//! The HTTP client of routers and of the operator.

use std::path::Path;

use anyhow::Context;
use blindcast_process::http::configure_client;

use crate::config::read_file;

/// Returns a client that trusts the system's certificate authorities and those in the given file.
pub(crate) fn create_client(certificates_file: Option<&Path>) -> anyhow::Result<reqwest::Client> {
    Ok(prepare_client(certificates_file)?.build()?)
}

/// Like [`create_client`], but each request opens a new connection.
pub(crate) fn create_unpooled_client(
    certificates_file: Option<&Path>,
) -> anyhow::Result<reqwest::Client> {
    Ok(prepare_client(certificates_file)?.pool_max_idle_per_host(0).build()?)
}

fn prepare_client(certificates_file: Option<&Path>) -> anyhow::Result<reqwest::ClientBuilder> {
    let certificates = certificates_file.map(read_file).transpose()?;
    configure_client(certificates.as_deref()).context("invalid trusted_certificates_file")
}
