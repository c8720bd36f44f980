//! Links and delegated titles. Their text form is postcard in base64url, and starts with a version
//! byte. A link's is the first byte of its ticket.

use std::str::FromStr;

use blindcast_format::{
    Delegation, MAX_TICKET_RANGE_COUNT, MerkleRoot, PublicKey, Signed, SignedHeader, SigningKey,
    Ticket, TicketClaims, TicketId, TitleId, VerifiedHeader,
};
use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::{Grant, GrantError, RootSecret, TitleKey, TrackSelection};

/// What precedes the fragment when no player URL is configured.
pub const DEFAULT_LINK_BASE: &str = "blindcast://title";

const DELEGATED_TITLE_VERSION: u8 = 1;

/// Characters. The longest header fits, and a link with every chapter of every track.
const MAX_TEXT_LENGTH: usize = 2 << 20;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("{0} is truncated or altered: copy all of it, including the part after '#'")]
    Malformed(&'static str),
    #[error(
        "expected a link with keys after '#', as `upload` and `grant` print; a title ID or a storefront URL has none"
    )]
    NotALink,
    #[error("unsupported {type_name} version {actual}: the latest supported one is {latest}")]
    UnsupportedVersion { type_name: &'static str, actual: u8, latest: u8 },
    #[error("{0} has {1} characters: expected at most {MAX_TEXT_LENGTH}")]
    TooLong(&'static str, usize),
}

fn encode_text(value: &impl Serialize) -> String {
    let bytes = postcard::to_vec(value).expect("keys and tickets have an encoding");
    BASE64URL_NOPAD.encode(&Zeroizing::new(bytes))
}

fn decode_text<T: DeserializeOwned>(
    type_name: &'static str,
    latest: u8,
    text: &str,
) -> Result<T, DecodeError> {
    if text.len() > MAX_TEXT_LENGTH {
        return Err(DecodeError::TooLong(type_name, text.len()));
    }
    // Mail programs and terminals break long lines.
    let text: Zeroizing<String> = Zeroizing::new(text.split_whitespace().collect());
    let bytes = BASE64URL_NOPAD.decode(text.as_bytes()).map(Zeroizing::new);
    let bytes = bytes.map_err(|_| DecodeError::Malformed(type_name))?;
    match bytes.first() {
        Some(&actual) if !(1..=latest).contains(&actual) => {
            Err(DecodeError::UnsupportedVersion { type_name, actual, latest })
        }
        _ => postcard::from_bytes(&bytes).map_err(|_| DecodeError::Malformed(type_name)),
    }
}

/// Returns the text of a link's ticket alone, which has no key.
pub fn encode_ticket(ticket: &Ticket) -> String {
    encode_text(ticket)
}

pub fn decode_ticket(text: &str) -> Result<Ticket, DecodeError> {
    decode_text("ticket", Ticket::LATEST_VERSION, text)
}

/// Access to a part of one revision. Only the ticket is ever sent to a router.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub ticket: Ticket,
    pub grant: Grant,
}

impl Link {
    pub fn get_root(&self) -> MerkleRoot {
        self.ticket.get_root()
    }

    pub fn to_fragment(&self) -> String {
        encode_text(self)
    }

    /// Puts the link in the fragment of `base`, which browsers do not send to servers.
    pub fn to_url(&self, base: &str) -> String {
        format!("{base}#{}", self.to_fragment())
    }
}

/// Parses a URL, or its fragment alone.
impl FromStr for Link {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let is_title_id_or_url = || text.trim().parse::<TitleId>().is_ok() || text.contains("://");
        match text.rsplit_once('#') {
            Some((_, fragment)) => decode_text("link", Ticket::LATEST_VERSION, fragment),
            None if is_title_id_or_url() => Err(DecodeError::NotALink),
            None => decode_text("link", Ticket::LATEST_VERSION, text),
        }
    }
}

/// What an owner gives a storefront so that it can issue links to one revision.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelegatedTitle {
    pub header: SignedHeader,
    pub title_key: TitleKey,
    pub delegation: Signed<Delegation>,
}

impl DelegatedTitle {
    pub fn create(
        owner: &RootSecret,
        header: &VerifiedHeader,
        delegate: PublicKey,
        expiry_s: Option<u64>,
    ) -> Self {
        let title_id = header.get_title_id();
        Self {
            header: header.get_signed().clone(),
            title_key: owner.derive_revision_key(header.get_description()),
            delegation: owner.derive_signing_key().sign(Delegation {
                delegate,
                title_id,
                expiry_s,
            }),
        }
    }

    pub fn to_text(&self) -> String {
        encode_text(&(DELEGATED_TITLE_VERSION, self))
    }
}

impl FromStr for DelegatedTitle {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        decode_text::<(u8, Self)>("delegated title", DELEGATED_TITLE_VERSION, text)
            .map(|(_, title)| title)
    }
}

/// Issues links to one revision, as its owner or as a delegate.
#[derive(Clone, Debug)]
pub struct LinkIssuer {
    pub header: VerifiedHeader,
    pub title_key: TitleKey,
    pub signing_key: SigningKey,
    /// `None` if `signing_key` is the owner's.
    pub delegation: Option<Signed<Delegation>>,
}

impl LinkIssuer {
    pub fn for_owner(owner: &RootSecret, header: VerifiedHeader) -> Self {
        let title_key = owner.derive_revision_key(header.get_description());
        Self { header, title_key, signing_key: owner.derive_signing_key(), delegation: None }
    }

    pub fn decrypt_metadata(&self) -> Result<Vec<u8>, GrantError> {
        Ok(self.title_key.derive_metadata_key().decrypt(&self.header.get_description().metadata)?)
    }

    /// Returns a link whose keys and ticket both cover exactly `selections`.
    pub fn issue_link(
        &self,
        selections: &[TrackSelection],
        id: TicketId,
        expiry_s: Option<u64>,
    ) -> Result<Link, GrantError> {
        let grant = Grant::derive(&self.title_key, &self.header, selections)?;
        let ranges = grant.list_ranges(&self.header);
        if ranges.len() > MAX_TICKET_RANGE_COUNT {
            return Err(GrantError::RangeCount(ranges.len()));
        }
        let claims = TicketClaims { id, root: self.header.get_root(), ranges, expiry_s };
        Ok(Link {
            ticket: Ticket::issue(&self.signing_key, self.delegation.clone(), claims),
            grant,
        })
    }
}
