//! Tickets authorize delivery of a revision's ciphertext. They hold no key.

use std::{fmt, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize};

use crate::{
    MerkleRoot, PublicKey, SegmentIndex, Signable, SignatureError, Signed, SigningKey, TitleId,
    TrackIndex, deserialize_until_invalid,
};

/// Ranges per ticket. Adjacent chapters of a track merge into one range.
pub const MAX_TICKET_RANGE_COUNT: usize = 1024;

/// Unique value by which the issuer revokes a ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TicketId(pub u64);

impl TicketId {
    /// The resolution of the time in an ID.
    pub const TIME_STEP_US: u64 = 16;

    /// The IDs that encode a time, up to the year 2112. They are few, so that the interval
    /// `0..1` includes all but 1 in 65,536 uniformly random IDs, such as those of 0.2.0.
    const TIME_ID_COUNT: u64 = 1 << 48;

    /// Returns an ID that is in each [`TicketInterval`] around the Unix time `time_us`.
    pub fn from_time(time_us: u64) -> Self {
        Self(time_us / Self::TIME_STEP_US)
    }

    /// Returns an ID that is in no [`TicketInterval`] before the year 2103.
    pub fn from_random_bits(random_bits: u64) -> Self {
        Self(Self::TIME_ID_COUNT - 1 - (random_bits >> 20))
    }

    /// Returns 0 for an ID that encodes no time.
    pub fn get_time_us(self) -> u64 {
        if self.0 < Self::TIME_ID_COUNT { self.0 * Self::TIME_STEP_US } else { 0 }
    }
}

/// The ticket IDs of the Unix times `start_us..end_us`. An issuer that has lost its list of those
/// IDs revokes the interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TicketInterval {
    pub start_us: u64,
    pub end_us: u64,
}

impl TicketInterval {
    pub fn contains(self, id: TicketId) -> bool {
        (self.start_us..self.end_us).contains(&id.get_time_us())
    }
}

impl fmt::Display for TicketId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for TicketId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// Segments `start..end` of one track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentRange {
    pub track: TrackIndex,
    pub start: u32,
    pub end: u32,
}

impl SegmentRange {
    pub fn contains(&self, track: TrackIndex, segment: SegmentIndex) -> bool {
        self.track == track && (self.start..self.end).contains(&segment.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketClaims {
    pub id: TicketId,
    pub root: MerkleRoot,
    #[serde(deserialize_with = "deserialize_ranges")]
    pub ranges: Vec<SegmentRange>,
    /// Unix time from which routers refuse the ticket.
    pub expiry_s: Option<u64>,
}

fn deserialize_ranges<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<SegmentRange>, D::Error> {
    deserialize_until_invalid(input, |ranges| ranges.len() > MAX_TICKET_RANGE_COUNT)
}

impl Signable for TicketClaims {
    const DOMAIN: &'static str = "blindcast v1 ticket";
}

/// An owner's statement that `delegate` may issue tickets for a title.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegation {
    pub delegate: PublicKey,
    pub title_id: TitleId,
    /// Unix time from which routers refuse the delegate's tickets.
    pub expiry_s: Option<u64>,
}

impl Signable for Delegation {
    const DOMAIN: &'static str = "blindcast v1 delegation";
}

impl<T: Signable> Signed<T> {
    /// Returns a hash of the value and its domain. Does not verify the signature.
    pub fn compute_credential_digest(&self) -> [u8; 32] {
        let encoding = postcard::to_vec(&(T::DOMAIN, self.get_unverified()))
            .expect("signable values have an encoding");
        blake3::derive_key("blindcast v2 credential digest", &encoding)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    claims: Signed<TicketClaims>,
    delegation: Option<Signed<Delegation>>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TicketError {
    #[error(transparent)]
    Signature(#[from] SignatureError),
    #[error("ticket issuer {0:?} is neither the title's owner nor its delegate")]
    UnauthorizedIssuer(PublicKey),
    #[error("ticket expired at Unix time {expiry_s}")]
    Expired { expiry_s: u64 },
    #[error("ticket has {0} or more ranges: expected at most {MAX_TICKET_RANGE_COUNT}")]
    RangeCount(usize),
}

impl Ticket {
    /// `issuer` is the title's owner, or the delegate that `delegation` names.
    pub fn issue(
        issuer: &SigningKey,
        delegation: Option<Signed<Delegation>>,
        claims: TicketClaims,
    ) -> Self {
        Self { claims: issuer.sign(claims), delegation }
    }

    pub fn get_unverified_claims(&self) -> &TicketClaims {
        self.claims.get_unverified()
    }

    pub fn get_root(&self) -> MerkleRoot {
        self.get_unverified_claims().root
    }

    /// Detects altered claims. It does not show that the signer may issue them.
    pub fn check_signature(&self) -> Result<(), SignatureError> {
        self.claims.verify().map(drop)
    }

    /// Verifies the signature chain and the expiry. `owner` and `title_id` are those of the
    /// revision [`Self::get_root`]. The caller checks the denylist.
    pub fn verify(
        &self,
        owner: PublicKey,
        title_id: TitleId,
        now_s: u64,
    ) -> Result<VerifiedTicket, TicketError> {
        let range_count = self.get_unverified_claims().ranges.len();
        if range_count > MAX_TICKET_RANGE_COUNT {
            return Err(TicketError::RangeCount(range_count));
        }
        let issuer = self.claims.get_signer();
        let mut claims = self.claims.verify()?.clone();
        let is_authorized = match &self.delegation {
            None => issuer == owner,
            Some(signed) => {
                let delegation = signed.verify()?;
                claims.expiry_s = claims.expiry_s.into_iter().chain(delegation.expiry_s).min();
                signed.get_signer() == owner
                    && delegation.delegate == issuer
                    && delegation.title_id == title_id
            }
        };
        if !is_authorized {
            return Err(TicketError::UnauthorizedIssuer(issuer));
        }
        let (delegate, credential_digest) = match &self.delegation {
            None => (None, self.claims.compute_credential_digest()),
            Some(delegation) => (Some(issuer), delegation.compute_credential_digest()),
        };
        let ticket = VerifiedTicket { claims, owner, delegate, credential_digest };
        ticket.check_expiry(now_s).map(|()| ticket)
    }
}

/// A ticket with a valid signature chain. Only [`Ticket::verify`] constructs this type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedTicket {
    claims: TicketClaims,
    delegate: Option<PublicKey>,
    owner: PublicKey,
    credential_digest: [u8; 32],
}

impl VerifiedTicket {
    /// Returns the claims, with the earlier of the ticket's and the delegation's expiry.
    pub fn get_claims(&self) -> &TicketClaims {
        &self.claims
    }

    /// Returns the issuer, unless it is the owner.
    pub fn get_delegate(&self) -> Option<PublicKey> {
        self.delegate
    }

    pub fn get_owner(&self) -> PublicKey {
        self.owner
    }

    /// Returns the digest of what the owner signed: the claims, or the issuer's delegation.
    pub fn get_credential_digest(&self) -> [u8; 32] {
        self.credential_digest
    }

    pub fn check_expiry(&self, now_s: u64) -> Result<(), TicketError> {
        match self.claims.expiry_s {
            Some(expiry_s) if expiry_s <= now_s => Err(TicketError::Expired { expiry_s }),
            _ => Ok(()),
        }
    }

    pub fn allows(&self, track: TrackIndex, segment: SegmentIndex) -> bool {
        self.claims.ranges.iter().any(|range| range.contains(track, segment))
    }
}
