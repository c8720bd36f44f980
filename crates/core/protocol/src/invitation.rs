//! The operator's invitation, with which one owner enrolls its own key.

use std::str::FromStr;

use blindcast_format::{Signable, Signed};
use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};

const LINK_VERSION: u8 = 1;
const FRAGMENT_PREFIX: &str = "#invitation=";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    /// Random. The catalog accepts each ID once.
    pub id: [u8; 16],
    pub name: String,
    pub quota_bytes: u64,
    /// Unix time.
    pub expiry_s: u64,
}

impl Signable for Invitation {
    const DOMAIN: &'static str = "blindcast v2 invitation";
}

/// An invitation with the addresses that a new client configuration needs.
#[derive(Clone, Serialize, Deserialize)]
pub struct InvitationLink {
    pub invitation: Signed<Invitation>,
    pub router_urls: Vec<String>,
    pub storefront_url: Option<String>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the invitation is incomplete or mistyped: copy the whole link")]
pub struct InvitationError;

impl InvitationLink {
    /// The invitation is in the fragment, which a browser does not send to `studio_url`.
    pub fn to_url(&self, studio_url: &str) -> String {
        let bytes = postcard::to_vec(&(LINK_VERSION, self)).expect("a link has an encoding");
        format!("{studio_url}{FRAGMENT_PREFIX}{}", BASE64URL_NOPAD.encode(&bytes))
    }
}

impl FromStr for InvitationLink {
    type Err = InvitationError;

    /// Only routers can check that the signer is the operator.
    fn from_str(url: &str) -> Result<Self, InvitationError> {
        let (_, text) = url.trim().split_once(FRAGMENT_PREFIX).ok_or(InvitationError)?;
        let bytes = BASE64URL_NOPAD.decode(text.as_bytes()).map_err(|_| InvitationError)?;
        match postcard::from_bytes::<(u8, Self)>(&bytes) {
            Ok((LINK_VERSION, link)) if link.invitation.verify().is_ok() => Ok(link),
            _ => Err(InvitationError),
        }
    }
}
