//! The options that locate a router's configuration and the operator's credentials.

use std::path::{Path, PathBuf};

use anyhow::Context;
use blindcast_process::global::locate_client_config;

use crate::{OperatorClient, OperatorConfig, config::load_toml};

const OPERATOR_FILE_NAME: &str = "operator.toml";

pub(super) const SYSTEM_OPERATOR_FILE: &str = "/etc/blindcast/operator.toml";

#[derive(clap::Args)]
pub struct RouterOptions {
    /// The router's configuration file
    #[arg(long, value_name = "FILE", default_value = "/etc/blindcast/router.toml")]
    pub(super) config_file: PathBuf,
}

#[derive(clap::Args)]
pub struct OperatorOptions {
    /// The operator's credentials [default: operator.toml beside the client configuration, or in
    /// /etc/blindcast]
    #[arg(long, global = true, env = "BLINDCAST_OPERATOR_FILE", value_name = "FILE")]
    pub(super) operator_file: Option<PathBuf>,
}

impl OperatorOptions {
    pub(super) fn resolve_path(self, client_config_path: Option<&Path>) -> PathBuf {
        let system_path = PathBuf::from(SYSTEM_OPERATOR_FILE);
        let user_path = locate_client_config(client_config_path)
            .map(|path| path.with_file_name(OPERATOR_FILE_NAME))
            .filter(|path| path.exists() || client_config_path.is_some() && !system_path.exists());
        self.operator_file.or(user_path).unwrap_or(system_path)
    }
}

pub(super) fn load_client(path: &Path) -> anyhow::Result<OperatorClient> {
    let mut config: OperatorConfig = load_toml(path)
        .context("this command needs the operator's credentials (--operator-file)")?;
    let directory = path.parent().unwrap_or(Path::new(""));
    config.trusted_certificates_file.iter_mut().for_each(|file| *file = directory.join(&file));
    OperatorClient::from_config(&config)
}
