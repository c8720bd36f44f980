//! The `keygen` command.

use std::{
    io::{self, IsTerminal},
    path::{Path, PathBuf},
};

use anyhow::ensure;
use blindcast_keys::RootSecret;
use blindcast_native::parse_router_url;
use serde_json::json;

use crate::{ClientConfig, Report};

#[derive(clap::Args)]
pub struct KeygenOptions {
    /// File to write, with the other settings of the client configuration [default: that file]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// WebSocket URL of a router; repeat it for several
    #[arg(long = "router", value_name = "URL", value_delimiter = ',', value_parser = parse_router_url)]
    router_urls: Vec<String>,
    /// URL of the storefront, in whose player links open
    #[arg(long, value_name = "URL")]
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
    let read_if_present =
        |path: &Path| path.exists().then(|| ClientConfig::read_file(path)).transpose();
    let mut config = match read_if_present(&path)? {
        Some(config) => {
            ensure!(
                config.root_secret.is_none(),
                "{} already has a root secret, and replacing it would lose its titles: \
                 name another file with --output",
                path.display()
            );
            config
        }
        None => match ClientConfig::resolve_path(config_path) {
            Ok(template_path) => read_if_present(&template_path)?.unwrap_or_default(),
            Err(_) => ClientConfig::default(),
        },
    };
    let secret = if options.restore { read_recovery_code()? } else { generate_root_secret() };
    let (public_key, code) =
        (secret.derive_signing_key().get_public_key(), secret.to_recovery_code());
    config.root_secret = Some(secret);
    config.storefront_url = options.storefront_url.or(config.storefront_url);
    if !options.router_urls.is_empty() {
        config.router_urls = options.router_urls;
    }
    config.save(&path)?;
    let (path, code) = (path.display().to_string(), code.as_str());
    let checked_key = public_key.to_checked_text();
    Ok(Report {
        json: json!({ "public_key": public_key, "recovery_code": code, "path": path }),
        text: format!(
            "Wrote {path}\n\n\
             Public key, which the operator enrolls:\n  {checked_key}\n\n\
             Recovery code. Keep it offline: it is the only backup, and it opens all of your titles.\n  {code}"
        ),
    })
}

fn read_recovery_code() -> anyhow::Result<RootSecret> {
    if io::stdin().is_terminal() {
        eprint!("Recovery code: ");
    }
    let mut code = String::new();
    io::stdin().read_line(&mut code)?;
    Ok(RootSecret::from_recovery_code(&code)?)
}
