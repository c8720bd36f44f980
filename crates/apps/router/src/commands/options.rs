//! The options that locate a router's configuration and the operator's credentials.

use std::{
    env,
    path::{Path, PathBuf},
};

use anyhow::Context;
use blindcast_process::global::locate_client_config;

use crate::{OperatorClient, OperatorConfig, config::load_toml};

const OPERATOR_FILE_NAME: &str = "operator.toml";
const OPERATOR_FILE_VARIABLE: &str = "BLINDCAST_OPERATOR_FILE";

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
    #[arg(long, global = true, env = OPERATOR_FILE_VARIABLE, value_name = "FILE")]
    pub(super) operator_file: Option<PathBuf>,
}

impl OperatorOptions {
    /// Returns whether the option names another file than commands without it would read.
    pub(super) fn names_other_file(&self, client_config_path: Option<&Path>) -> bool {
        let default = Self { operator_file: env::var_os(OPERATOR_FILE_VARIABLE).map(Into::into) };
        let usual_paths = [default.resolve_path(client_config_path), SYSTEM_OPERATOR_FILE.into()];
        let path = self.operator_file.as_ref().and_then(|path| path.canonicalize().ok());
        path.is_some() && usual_paths.iter().all(|usual| usual.canonicalize().ok() != path)
    }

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
