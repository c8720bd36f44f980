//! The client configuration file.

use std::{
    fs, io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, ensure};
use blindcast_client_core::owner::OwnerClientConfig;
use blindcast_keys::{DEFAULT_LINK_BASE, Link, RootSecret};
use blindcast_native::{DriverConfig, parse_router_url};
use blindcast_process::global::locate_client_config;
use serde::{Deserialize, Serialize};

use crate::{passphrase::LockedSecret, state::DeviceState};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientConfig {
    /// WebSocket URLs. One reachable router suffices, and the device then remembers the others.
    pub router_urls: Vec<String>,
    /// The storefront to which titles are published, and in whose player links open.
    pub storefront_url: Option<String>,
    /// Exchanges all data through routers, which hides this machine's address from tabs.
    pub relay_only: bool,
    /// PEM file with root certificates in addition to the system's, relative to this file.
    pub trusted_certificates: Option<PathBuf>,
    /// Stored as its recovery code. A viewer needs none.
    #[serde(with = "recovery_code", skip_serializing_if = "Option::is_none")]
    pub root_secret: Option<RootSecret>,
    /// Replaces `root_secret` once a passphrase is set.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub protected_secret: Option<LockedSecret>,
    #[serde(skip)]
    pub state: DeviceState,
}

impl ClientConfig {
    pub(crate) fn resolve_path(path: Option<&Path>) -> anyhow::Result<PathBuf> {
        locate_client_config(path)
            .context("no client configuration: set BLINDCAST_CONFIG or pass --config")
    }

    /// Loads the file at `path`, or the default file, and checks that it names a router.
    pub fn load(path: Option<&Path>) -> anyhow::Result<Self> {
        let path = Self::resolve_path(path)?;
        let config = Self::read_file(&path)?;
        ensure!(!config.router_urls.is_empty(), "router_urls is empty in {}", path.display());
        for url in &config.router_urls {
            parse_router_url(url).map_err(|cause| anyhow!("{cause} (in {})", path.display()))?;
        }
        Ok(config)
    }

    /// Like [`Self::load`], but non-empty `router_urls` replace the file's, and make the default
    /// file optional. A file that `path` names must exist, because it may set `relay_only`.
    pub fn load_with_routers(
        path: Option<&Path>,
        router_urls: Vec<String>,
    ) -> anyhow::Result<Self> {
        if router_urls.is_empty() {
            return Self::load(path).context("no --router was given");
        }
        let path = match path {
            Some(path) => Some(path.to_owned()),
            None => Self::resolve_path(None).ok().filter(|path| !is_absent(path)),
        };
        let config = path.map(|path| Self::read_file(&path)).transpose()?;
        Ok(Self { router_urls, ..config.unwrap_or_default() })
    }

    pub(crate) fn read_file(path: &Path) -> anyhow::Result<Self> {
        let name = path.display();
        let text = fs::read_to_string(path).with_context(|| {
            format!("cannot read the client configuration {name} (see --config and `keygen`)")
        })?;
        // The full message of a TOML error quotes the line, which may hold the root secret.
        let mut config: Self = toml::from_str(&text).map_err(|error: toml::de::Error| {
            let offset = error.span().map_or(0, |span| span.start);
            let line = 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
            anyhow!("invalid client configuration {name}, line {line}: {}", error.message())
        })?;
        ensure!(
            config.root_secret.is_none() || config.protected_secret.is_none(),
            "{name} has both root_secret and protected_secret: expected one"
        );
        if config.root_secret.is_some() && fs::metadata(path)?.permissions().mode() & 0o077 != 0 {
            tracing::warn!("other users have access to the root secret in {name}: run chmod 600");
        }
        config.state.directory = Some(std::path::absolute(path)?.with_added_extension("state"));
        if let Some(certificates) = &mut config.trusted_certificates {
            *certificates = std::path::absolute(path)?.with_file_name(&certificates);
        }
        Ok(config)
    }

    /// Atomically and durably replaces `path`, or the target of that symbolic link, with a file
    /// that only its owner can read.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        blindcast_process::files::write_toml(&prepare_target(path)?, self)
    }

    /// An empty `passphrase` stores the secret unprotected.
    pub(crate) fn set_owner(&mut self, secret: RootSecret, passphrase: &str) -> anyhow::Result<()> {
        (self.root_secret, self.protected_secret) = match passphrase {
            "" => (Some(secret), None),
            _ => (None, Some(LockedSecret::create(secret, passphrase)?)),
        };
        Ok(())
    }

    pub fn has_owner(&self) -> bool {
        self.root_secret.is_some() || self.protected_secret.is_some()
    }

    /// The first call asks for the passphrase, if the secret has one.
    pub fn get_owner(&self) -> anyhow::Result<&RootSecret> {
        if let Some(secret) = &self.protected_secret {
            return secret.unlock();
        }
        let cause = "the client configuration has no root_secret: run `blindcast keygen`";
        self.root_secret.as_ref().context(cause)
    }

    pub fn create_driver_config(&self) -> anyhow::Result<DriverConfig> {
        let read_certificates = |path: &PathBuf| {
            fs::read(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let trusted_certificates_pem =
            self.trusted_certificates.as_ref().map(read_certificates).transpose()?;
        Ok(DriverConfig { trusted_certificates_pem, ..DriverConfig::default() })
    }

    /// Returns `router_urls`, then the further routers that their cluster reported last.
    pub fn list_router_urls(&self) -> Vec<String> {
        let remembered = self.state.open_cluster_urls(&self.router_urls).into_iter();
        let further =
            remembered.flat_map(|file| file.value).filter(|url| !self.router_urls.contains(url));
        self.router_urls.iter().cloned().chain(further).collect()
    }

    pub fn remember_cluster_urls(&self, urls: Vec<String>) {
        match self.state.open_cluster_urls(&self.router_urls) {
            Ok(_) if urls.is_empty() => {}
            Ok(mut file) => file.update_value(|value| *value = urls),
            Err(error) => tracing::warn!("cannot remember the cluster's routers: {error:#}"),
        }
    }

    pub(crate) fn create_owner_client_config(&self) -> OwnerClientConfig {
        let router_urls = self.list_router_urls();
        OwnerClientConfig { router_urls, seed: rand::random(), is_relay_only: self.relay_only }
    }

    pub(crate) fn format_link(&self, link: &Link) -> String {
        match &self.storefront_url {
            Some(url) => link.to_url(&format!("{}/player/", url.trim_end_matches('/'))),
            None => link.to_url(DEFAULT_LINK_BASE),
        }
    }
}

/// Unlike `Path::exists`, takes no dangling link or unreadable directory for a missing file.
fn is_absent(path: &Path) -> bool {
    fs::symlink_metadata(path).is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

/// Returns the absolute path of the file to replace, whose directory then exists.
fn prepare_target(path: &Path) -> anyhow::Result<PathBuf> {
    let prepare = || {
        if !is_absent(path) {
            return path.canonicalize();
        }
        let path = std::path::absolute(path)?;
        path.parent().map(fs::create_dir_all).transpose()?;
        Ok(path)
    };
    prepare().with_context(|| format!("cannot write {}", path.display()))
}

/// A configuration file that a command reads, and replaces after it has waited for input.
pub(crate) struct ConfigUpdate {
    path: PathBuf,
    /// `None` if the file did not exist.
    pub(crate) original: Option<ClientConfig>,
}

impl ConfigUpdate {
    pub(crate) fn start(path: &Path) -> anyhow::Result<Self> {
        let original = (!is_absent(path)).then(|| ClientConfig::read_file(path)).transpose()?;
        Ok(Self { path: path.into(), original })
    }

    /// Fails if the file has changed, because it may then hold another secret.
    pub(crate) fn save(&self, config: &ClientConfig) -> anyhow::Result<()> {
        let target = prepare_target(&self.path)?;
        let directory = fs::File::open(target.parent().unwrap_or(&target))?;
        // Some network file systems lock no directory. The check still covers the wait for input.
        if let Err(error) = directory.lock() {
            tracing::debug!(%error, "cannot lock the directory of the client configuration");
        }
        ensure!(
            Self::start(&self.path)?.original == self.original,
            "{} was changed by another command, and may have another root secret: nothing was written",
            self.path.display()
        );
        config.save(&self.path)
    }
}

mod recovery_code {
    use blindcast_keys::RootSecret;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

    pub(super) fn serialize<S: Serializer>(
        secret: &Option<RootSecret>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let code = secret.as_ref().map(RootSecret::to_recovery_code);
        code.as_deref().serialize(serializer)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<RootSecret>, D::Error> {
        let code = String::deserialize(deserializer)?;
        RootSecret::from_recovery_code(&code).map(Some).map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn given_routers_replace_only_the_routers_of_the_file() {
        let directory = tempfile::tempdir().unwrap();
        let (path, urls) = (directory.path().join("client.toml"), vec!["ws://b".to_owned()]);
        let load = || ClientConfig::load_with_routers(Some(&path), urls.clone()).unwrap();
        let error = ClientConfig::load_with_routers(Some(&path), urls.clone()).unwrap_err();
        assert!(error.to_string().contains("cannot read the client configuration"), "{error}");
        let text =
            "router_urls = ['ws://a/films']\nrelay_only = true\ntrusted_certificates = 'ca.pem'";
        fs::write(&path, text).unwrap();
        let config = load();
        assert_eq!(config.trusted_certificates, Some(directory.path().join("ca.pem")));
        assert!(config.relay_only && config.router_urls == urls);
        assert!(ClientConfig::load(Some(&path)).unwrap_err().to_string().contains("have a path"));
    }

    #[test]
    fn saves_privately_and_never_quotes_the_secret_in_errors() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("owner/client.toml");
        let secret = RootSecret::from_bytes([7; 32]);
        let config = ClientConfig {
            router_urls: vec!["ws://127.0.0.1:1".into()],
            root_secret: Some(secret.clone()),
            ..ClientConfig::default()
        };
        config.save(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        let loaded = ClientConfig::load(Some(&path)).unwrap();
        assert_eq!(ClientConfig { state: DeviceState::default(), ..loaded }, config);

        let code = secret.to_recovery_code();
        for text in [
            format!("\nroot_secret = \"{}", *code),
            format!("\nroot_secret = \"{}Z\"", &code[..70]),
        ] {
            fs::write(&path, text).unwrap();
            let message = format!("{:#}", ClientConfig::load(Some(&path)).unwrap_err());
            assert!(message.contains("line 2") && !message.contains(&code[..8]), "{message}");
        }
    }
}
