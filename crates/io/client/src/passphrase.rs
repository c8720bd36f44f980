//! The passphrase of the root secret.

use std::{
    env,
    io::{self, IsTerminal},
    sync::OnceLock,
};

use anyhow::{Context, ensure};
use blindcast_keys::{ProtectedSecret, RootSecret};
use serde::{Deserialize, Serialize};

pub(crate) const PASSPHRASE_VARIABLE: &str = "BLINDCAST_PASSPHRASE";
pub(crate) const NEW_PASSPHRASE_VARIABLE: &str = "BLINDCAST_NEW_PASSPHRASE";

/// A protected secret, which a process decrypts at most once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct LockedSecret {
    protected: ProtectedSecret,
    #[serde(skip)]
    unlocked: OnceLock<RootSecret>,
}

impl LockedSecret {
    pub(crate) fn unlock(&self) -> anyhow::Result<&RootSecret> {
        if let Some(secret) = self.unlocked.get() {
            return Ok(secret);
        }
        let passphrase =
            read_passphrase(PASSPHRASE_VARIABLE, "Passphrase: ")?.with_context(|| {
                format!(
                    "the root secret has a passphrase: use a terminal or set {PASSPHRASE_VARIABLE}"
                )
            })?;
        let secret = self.protected.decrypt(&passphrase)?;
        Ok(self.unlocked.get_or_init(|| secret))
    }

    pub(crate) fn create(secret: RootSecret, passphrase: &str) -> anyhow::Result<Self> {
        let protected = ProtectedSecret::encrypt(&secret, passphrase, rand::random())?;
        Ok(Self { protected, unlocked: secret.into() })
    }
}

/// Reads `variable`, or else the terminal. Returns `None` if there is neither.
fn read_passphrase(variable: &str, prompt: &str) -> anyhow::Result<Option<String>> {
    match env::var_os(variable) {
        Some(value) => Ok(Some(value.into_string().ok().context("the passphrase is not UTF-8")?)),
        None if io::stdin().is_terminal() => Ok(Some(rpassword::prompt_password(prompt)?)),
        None => Ok(None),
    }
}

pub(crate) fn read_new_passphrase(variable: &str) -> anyhow::Result<Option<String>> {
    let passphrase = read_passphrase(variable, "New passphrase (empty for none): ")?;
    ensure!(
        passphrase.as_deref() == Some("")
            || passphrase == read_passphrase(variable, "Repeat it: ")?,
        "the passphrases differ: nothing was changed"
    );
    Ok(passphrase)
}
