//! The HTTP client of routers and of the operator.

use std::path::Path;

use anyhow::Context;
use blindcast_process::http::configure_client;

use crate::config::read_file;

/// Returns a client that trusts the system's certificate authorities and those in the given file.
pub(crate) fn create_client(certificates_file: Option<&Path>) -> anyhow::Result<reqwest::Client> {
    let certificates = certificates_file.map(read_file).transpose()?;
    let builder = configure_client(certificates.as_deref());
    Ok(builder.context("invalid trusted_certificates_file")?.build()?)
}
