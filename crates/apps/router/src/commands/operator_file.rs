//! The changes that a bootstrap and a restore make to `operator.toml`.

use std::{io::Write, path::Path};

use blindcast_format::PublicKey;

use super::options::load_client;
use crate::{
    OperatorConfig, RouterConfig, Secret, config::load_toml, raft::conflicts::normalize_url,
    store::backup::write_atomically,
};

/// Creates the operator's file if it is missing.
pub(super) async fn load_or_create_operator(
    path: &Path,
    config: &RouterConfig,
) -> anyhow::Result<PublicKey> {
    if !path.exists() {
        let certificates_file = config.trusted_certificates_file.as_ref();
        let operator = OperatorConfig {
            router_urls: list_router_urls(config)?,
            operator_secret: Secret::generate(),
            trusted_certificates_file: certificates_file.map(std::path::absolute).transpose()?,
        };
        write_operator_file(path, &operator).await?;
    }
    Ok(load_client(path)?.get_public_key())
}

fn list_router_urls(config: &RouterConfig) -> anyhow::Result<Vec<String>> {
    let (mut router_urls, own_url) = (config.router_urls.clone(), config.to_record()?.url);
    if !router_urls.contains(&own_url) {
        router_urls.insert(0, own_url);
    }
    Ok(router_urls)
}

/// The file is readable only by its owner.
async fn write_operator_file(path: &Path, operator: &OperatorConfig) -> anyhow::Result<()> {
    let text = toml::to_string(operator)?;
    write_atomically(path, async |file| Ok(file.write_all(text.as_bytes())?)).await.map(drop)
}

/// A restored cluster accepts the same key as the one that it was copied from, so only `router_urls`
/// decides which of them a command reaches. If the file at `path` lacks the restored router, a copy
/// gets its URL instead, and the usual file stays that of the running cluster. Returns a line for
/// the report in both cases.
pub(super) async fn redirect_operator_file(
    path: &Path,
    is_copy: bool,
    config: &RouterConfig,
) -> anyhow::Result<Option<String>> {
    if !path.exists() {
        return Ok(None);
    }
    let (mut operator, own_url): (OperatorConfig, _) = (load_toml(path)?, config.to_record()?.url);
    let former_urls = std::mem::take(&mut operator.router_urls);
    if former_urls.iter().any(|url| normalize_url(url) == normalize_url(&own_url)) {
        return Ok(None);
    }
    if !is_copy {
        return Ok(Some(format!(
            "{} does not list this router, so commands with it reach {former_urls:?}. Add {own_url} \
             to its router_urls or, for a rehearsal, pass a copy of it as --operator-file.",
            path.display()
        )));
    }
    // Any other URL in `config` may be one of the running cluster.
    operator.router_urls = vec![own_url];
    write_operator_file(path, &operator).await?;
    Ok(Some(format!(
        "{} now lists {:?} instead of {former_urls:?}.",
        path.display(),
        operator.router_urls
    )))
}
