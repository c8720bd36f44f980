//! The `keygen`, `join` and `passphrase` commands.

use std::{
    fs,
    io::{self, IsTerminal},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use blindcast_keys::RootSecret;
use blindcast_native::{parse_router_url, parse_storefront_url};
use blindcast_protocol::{
    invitation::InvitationLink,
    owner::{CatalogRecord, Request},
};
use serde_json::json;

use crate::{
    ClientConfig, Report,
    config::ConfigUpdate,
    passphrase::{NEW_PASSPHRASE_VARIABLE, PASSPHRASE_VARIABLE, read_new_passphrase},
    request::{confirm_catalog, execute_request},
};

#[derive(clap::Args)]
pub struct KeygenOptions {
    /// File to write, with the other settings of the client configuration [default: that file]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// WebSocket URL of a router; repeat it for several
    #[arg(long = "router", value_name = "URL", value_delimiter = ',', value_parser = parse_router_url)]
    router_urls: Vec<String>,
    /// URL of the storefront, in whose player links open
    #[arg(long, value_name = "URL", value_parser = parse_storefront_url)]
    storefront_url: Option<String>,
    /// Read a recovery code from standard input instead of creating a secret
    #[arg(long)]
    restore: bool,
}

/// Uses the thread's cryptographically secure generator, which the operating system seeds.
pub fn generate_root_secret() -> RootSecret {
    RootSecret::from_bytes(rand::random())
}

pub(crate) fn create_key(
    options: KeygenOptions,
    config_path: Option<&Path>,
) -> anyhow::Result<Report> {
    let path = ClientConfig::resolve_path(options.output.as_deref().or(config_path))?;
    let update = ConfigUpdate::start(&path)?;
    let mut config = match update.original.clone() {
        Some(config) => {
            ensure!(
                !config.has_owner(),
                "{} already has a root secret, and replacing it would lose its titles: \
                 name another file with --output",
                path.display()
            );
            config
        }
        None => match ClientConfig::resolve_path(config_path) {
            Ok(template_path) => ConfigUpdate::start(&template_path)?.original.unwrap_or_default(),
            Err(_) => ClientConfig::default(),
        },
    };
    let secret = if options.restore { read_recovery_code()? } else { generate_root_secret() };
    config.set_owner(secret, &read_new_passphrase(PASSPHRASE_VARIABLE)?.unwrap_or_default())?;
    config.storefront_url = options.storefront_url.or(config.storefront_url);
    if !options.router_urls.is_empty() {
        config.router_urls = options.router_urls;
    }
    update.save(&config)?;
    describe_key(&config, &path, "Public key, which the operator enrolls")
}

/// Creates a key unless the configuration has one, and enrolls it. A repeated run continues.
pub(crate) fn join_cluster(link: &str, config_path: Option<&Path>) -> anyhow::Result<Report> {
    let InvitationLink { invitation, router_urls, storefront_url } = link.parse()?;
    let path = ClientConfig::resolve_path(config_path)?;
    let update = ConfigUpdate::start(&path)?;
    let mut config = update.original.clone().unwrap_or_default();
    // Anyone can write a link, so it never redirects a configuration that is in use.
    if !config.has_owner() || config.router_urls.is_empty() {
        if !config.has_owner() {
            let passphrase = read_new_passphrase(PASSPHRASE_VARIABLE)?.unwrap_or_default();
            config.set_owner(generate_root_secret(), &passphrase)?;
        }
        config.router_urls = router_urls;
        config.storefront_url = config.storefront_url.or(storefront_url);
        update.save(&config)?;
    }
    config.state = ClientConfig::load(Some(&path))?.state;
    execute_request(&config, Request::Join { invitation: invitation.into() })?;
    let report = describe_key(&config, &path, "You are a member, with the public key")?;
    Ok(confirm_catalog(&config, CatalogRecord::Membership)?.extend_report(report))
}

pub(crate) fn change_passphrase(config_path: Option<&Path>) -> anyhow::Result<Report> {
    let path = ClientConfig::resolve_path(config_path)?;
    let update = ConfigUpdate::start(&path)?;
    let mut config = ClientConfig::read_file(&path)?;
    ensure!(
        fs::metadata(&path)?.nlink() == 1,
        "{} has further hard links, which would keep the secret as it is: remove them first",
        path.display()
    );
    let secret = config.get_owner()?.clone();
    let passphrase = read_new_passphrase(NEW_PASSPHRASE_VARIABLE)?
        .with_context(|| format!("use a terminal or set {NEW_PASSPHRASE_VARIABLE}"))?;
    config.set_owner(secret, &passphrase)?;
    update.save(&config)?;
    let action = if passphrase.is_empty() { "Removed" } else { "Set" };
    Ok(Report {
        json: json!({ "has_passphrase": !passphrase.is_empty() }),
        text: format!(
            "{action} the passphrase of {}. The recovery code is unchanged.",
            path.display()
        ),
    })
}

fn describe_key(config: &ClientConfig, path: &Path, key_heading: &str) -> anyhow::Result<Report> {
    let secret = config.get_owner()?;
    let (public_key, code) =
        (secret.derive_signing_key().get_public_key(), secret.to_recovery_code());
    let (path, code) = (path.display().to_string(), code.as_str());
    let checked_key = public_key.to_checked_text();
    Ok(Report {
        json: json!({ "public_key": checked_key, "recovery_code": code, "path": path }),
        text: format!(
            "Wrote {path}\n\n\
             {key_heading}:\n  {checked_key}\n\n\
             Recovery code. Keep it offline: it is the only backup, and it opens all of your titles.\n  {code}"
        ),
    })
}

pub(crate) fn show_public_key(config: &ClientConfig) -> anyhow::Result<Report> {
    let text = config.get_owner()?.derive_signing_key().get_public_key().to_checked_text();
    Ok(Report { json: json!({ "public_key": text }), text })
}

fn read_recovery_code() -> anyhow::Result<RootSecret> {
    if io::stdin().is_terminal() {
        eprint!("Recovery code: ");
    }
    let mut code = String::new();
    io::stdin().read_line(&mut code)?;
    Ok(RootSecret::from_recovery_code(&code)?)
}
