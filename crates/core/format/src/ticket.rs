//! Tickets authorize delivery of a revision's ciphertext. They hold no key.

use std::{fmt, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize};

use crate::{
    MerkleRoot, PublicKey, RentalId, SegmentIndex, Signable, SignatureError, Signed, SigningKey,
    TitleId, TrackIndex, deserialize_until_invalid,
};

/// Ranges per ticket. Adjacent chapters of a track merge into one range.
pub const MAX_TICKET_RANGE_COUNT: usize = 1024;

/// Rentals per ticket. A router looks up each of them for every request with the ticket.
pub const MAX_TICKET_RENTAL_COUNT: usize = 2048;

/// Unique value by which the owner revokes a ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TicketId(pub u64);

impl TicketId {
    /// Returns the ID by which a delegate revokes the screener with this ticket.
    pub fn to_rental_id(self) -> RentalId {
        RentalId(u128::from(self.0).to_le_bytes())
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

/// Version 2 of the claims.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct RentalClaims {
    claims: TicketClaims,
    /// Routers refuse the ticket once its delegate has revoked any of these.
    #[serde(deserialize_with = "deserialize_rental_ids")]
    rental_ids: Vec<RentalId>,
}

fn deserialize_rental_ids<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<RentalId>, D::Error> {
    deserialize_until_invalid(input, |ids| ids.len() > MAX_TICKET_RENTAL_COUNT)
}

impl Signable for RentalClaims {
    const DOMAIN: &'static str = "blindcast v2 ticket";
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
enum Uninhabited {}

/// The index of a variant is its version, and the first byte of the encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum SignedClaims {
    V0(Uninhabited),
    V1(Signed<TicketClaims>),
    V2(Signed<RentalClaims>),
}

/// Its encoding starts with a version from 1 to [`Self::LATEST_VERSION`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    claims: SignedClaims,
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
    #[error("ticket has {0} or more rental IDs: expected at most {MAX_TICKET_RENTAL_COUNT}")]
    RentalCount(usize),
}

impl Ticket {
    pub const LATEST_VERSION: u8 = 2;

    /// `issuer` is the title's owner, or the delegate that `delegation` names.
    pub fn issue(
        issuer: &SigningKey,
        delegation: Option<Signed<Delegation>>,
        claims: TicketClaims,
    ) -> Self {
        Self { claims: SignedClaims::V1(issuer.sign(claims)), delegation }
    }

    /// Issues a ticket that ends when `issuer` revokes one of `rental_ids`.
    pub fn issue_for_rentals(
        issuer: &SigningKey,
        delegation: Option<Signed<Delegation>>,
        claims: TicketClaims,
        rental_ids: Vec<RentalId>,
    ) -> Self {
        Self {
            claims: SignedClaims::V2(issuer.sign(RentalClaims { claims, rental_ids })),
            delegation,
        }
    }

    pub fn get_unverified_claims(&self) -> &TicketClaims {
        match self.claims {
            SignedClaims::V0(ref value) => match *value {},
            SignedClaims::V1(ref signed) => signed.get_unverified(),
            SignedClaims::V2(ref signed) => &signed.get_unverified().claims,
        }
    }

    /// Returns `None` for version 1, which does not say which rentals it covers.
    pub fn get_unverified_rental_ids(&self) -> Option<&[RentalId]> {
        match &self.claims {
            SignedClaims::V2(signed) => Some(&signed.get_unverified().rental_ids),
            _ => None,
        }
    }

    /// Returns whether it has the form of a screener that a storefront issues for a co-producer.
    pub fn is_delegated_screener(&self) -> bool {
        let id = self.get_unverified_claims().id.to_rental_id();
        self.get_unverified_rental_ids().is_some_and(|ids| ids.contains(&id))
    }

    pub fn get_root(&self) -> MerkleRoot {
        self.get_unverified_claims().root
    }

    /// Returns the signer and the title of a valid delegation to `delegate`, expired or not.
    pub fn find_delegated_title(&self, delegate: PublicKey) -> Option<(PublicKey, TitleId)> {
        let signed = self.delegation.as_ref()?;
        let delegation =
            signed.verify().ok().filter(|delegation| delegation.delegate == delegate)?;
        Some((signed.get_signer(), delegation.title_id))
    }

    /// Detects altered claims. It does not show that the signer may issue them.
    pub fn check_signature(&self) -> Result<(), SignatureError> {
        self.verify_claims().map(drop)
    }

    /// Returns the signer and the credential digest of the claims, if their signature is valid.
    fn verify_claims(&self) -> Result<(PublicKey, [u8; 32]), SignatureError> {
        fn verify<T: Signable>(
            signed: &Signed<T>,
        ) -> Result<(PublicKey, [u8; 32]), SignatureError> {
            signed.verify().map(|_| (signed.get_signer(), signed.compute_credential_digest()))
        }
        match self.claims {
            SignedClaims::V0(ref value) => match *value {},
            SignedClaims::V1(ref signed) => verify(signed),
            SignedClaims::V2(ref signed) => verify(signed),
        }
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
        let rental_ids = self.get_unverified_rental_ids();
        if let Some(ids) = rental_ids.filter(|ids| ids.len() > MAX_TICKET_RENTAL_COUNT) {
            return Err(TicketError::RentalCount(ids.len()));
        }
        let (issuer, claims_digest) = self.verify_claims()?;
        let mut claims = self.get_unverified_claims().clone();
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
            None => (None, claims_digest),
            Some(delegation) => (Some(issuer), delegation.compute_credential_digest()),
        };
        let rental_ids = rental_ids.map(Vec::from);
        let ticket = VerifiedTicket { claims, rental_ids, owner, delegate, credential_digest };
        ticket.check_expiry(now_s).map(|()| ticket)
    }

    /// Checks only the signatures of [`Self::verify`], which needs no title.
    pub fn verify_signatures(&self) -> Result<(), TicketError> {
        self.verify_claims()?;
        self.delegation.as_ref().map(|signed| signed.verify()).transpose()?;
        Ok(())
    }
}

/// A ticket with a valid signature chain. Only [`Ticket::verify`] constructs this type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedTicket {
    claims: TicketClaims,
    rental_ids: Option<Vec<RentalId>>,
    delegate: Option<PublicKey>,
    owner: PublicKey,
    credential_digest: [u8; 32],
}

impl VerifiedTicket {
    /// Returns the claims, with the earlier of the ticket's and the delegation's expiry.
    pub fn get_claims(&self) -> &TicketClaims {
        &self.claims
    }

    /// Returns `None` for version 1, which does not say which rentals it covers.
    pub fn get_rental_ids(&self) -> Option<&[RentalId]> {
        self.rental_ids.as_deref()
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
