//! The operator's credentials and API client.

mod client;
mod token;

use std::path::PathBuf;

use blindcast_catalog::Member;
use blindcast_format::PublicKey;
use blindcast_protocol::RouterId;
use serde::{Deserialize, Serialize};

pub use self::client::{OperatorClient, retry_until_success};
pub(crate) use self::token::{Scope, verify_token};
use crate::Secret;

/// The content of `operator.toml`. Routers know only the public key of `operator_secret`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorConfig {
    pub router_urls: Vec<String>,
    pub operator_secret: Secret,
    /// PEM file of certificate authorities that are trusted in addition to the system's.
    pub trusted_certificates_file: Option<PathBuf>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberEntry {
    pub key: PublicKey,
    #[serde(flatten)]
    pub member: Member,
}

/// The answer to a command that has taken effect.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CommandReceipt {
    /// An archive is enrolled, but none has stored the command, so a restore would undo it.
    pub is_archive_pending: bool,
    /// The routers that did not answer. Any that still runs enforces the command once it reconnects.
    pub skipped_routers: Vec<RouterId>,
}
