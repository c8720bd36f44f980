//! The links in receipts (journal/receipt-links.md).
//!
//! A link's code is authenticated by the storefront's key, so it opens after a restore too. It lasts
//! until its sender gets another address.

use data_encoding::BASE64URL_NOPAD;

use super::{
    transaction::Store,
    viewers::{AddressHash, GROUP_SQL, ViewerId},
};
use crate::error::{ApiError, ApiResult};

/// Gives whoever has it the rentals of the token `sender`.
#[derive(Clone, Copy)]
pub(crate) struct ReceiptLink {
    pub(crate) sender: ViewerId,
    pub(super) address_hash: AddressHash,
    /// That of the sender's row when the link was mailed. Each address increases a row's version, to
    /// at least the Unix time in milliseconds, which orders it after those that a restore has lost.
    version: u64,
    /// Another token of the viewer that has made the purchase. A restore may lose its join.
    /// The flag says that it has joined through a receipt.
    buyer: Option<(ViewerId, bool)>,
    mac: [u8; 16],
}

impl ReceiptLink {
    fn encode_claims(self) -> Vec<u8> {
        let buyer = self.buyer.map(|(token, flag)| [&token.0[..], &[flag.into()]].concat());
        let version = self.version.to_le_bytes();
        [&self.sender.0[..], &self.address_hash, &version, &buyer.unwrap_or_default()].concat()
    }

    pub(crate) fn to_code(self) -> String {
        BASE64URL_NOPAD.encode(&[self.encode_claims(), self.mac.into()].concat())
    }

    pub(crate) fn from_code(code: &str) -> Option<Self> {
        let bytes = BASE64URL_NOPAD.decode(code.as_bytes()).ok()?;
        let (sender, rest) = bytes.split_first_chunk()?;
        let (address_hash, rest) = rest.split_first_chunk()?;
        let (version, rest) = rest.split_first_chunk()?;
        let (buyer, mac) = rest.split_last_chunk()?;
        Some(Self {
            sender: ViewerId(*sender),
            address_hash: *address_hash,
            version: u64::from_le_bytes(*version),
            buyer: match buyer.split_last() {
                Some((flag @ (0 | 1), token)) => {
                    Some((ViewerId(token.try_into().ok()?), *flag == 1))
                }
                Some(_) => return None,
                None => None,
            },
            mac: *mac,
        })
    }
}

impl Store<'_> {
    pub(super) fn hash_link_address(&self, address: &str) -> AddressHash {
        let mac = self
            .compute_mac("blindcast v1 receipt link address", address.to_lowercase().as_bytes());
        mac.as_bytes().as_chunks().0[0]
    }

    fn compute_link_mac(&self, link: ReceiptLink) -> [u8; 16] {
        let mac = self.compute_mac("blindcast v1 receipt link", &link.encode_claims());
        mac.as_bytes().as_chunks().0[0]
    }

    /// `given_at` is the Unix time at which the viewer gave the address.
    pub(super) fn create_receipt_link(
        &self,
        sender: ViewerId,
        address_hash: AddressHash,
        given_at: u64,
        buyer: Option<(ViewerId, bool)>,
    ) -> ApiResult<ReceiptLink> {
        let sql = "INSERT INTO receipt_senders (sender, address_hash, version, linked_hash) VALUES (?1, ?2, ?3, ?2)
            ON CONFLICT (sender) DO UPDATE SET linked_hash = ?2 RETURNING version";
        let version = self.query_value(sql, (sender.0, address_hash, given_at * 1000))?;
        let link = ReceiptLink { sender, address_hash, version, buyer, mac: [0; 16] };
        Ok(ReceiptLink { mac: self.compute_link_mac(link), ..link })
    }

    pub(super) fn is_receipt_link_revoked(&self, link: ReceiptLink) -> ApiResult<bool> {
        let sql = "SELECT count(*) > 0 FROM receipt_senders
            WHERE sender = ? AND address_hash != ? AND version > ?";
        self.query_value(sql, (link.sender.0, link.address_hash, link.version))
    }

    pub(crate) fn open_receipt_link(&self, guest: ViewerId, link: ReceiptLink) -> ApiResult<()> {
        // Hashes are compared in constant time.
        if blake3::hash(&self.compute_link_mac(link)) != blake3::hash(&link.mac) {
            return Err(ApiError::invalid("No rental belongs to this link. Copy all of it again."));
        }
        let is_restored = self.get_latest_interval_id()? > 0;
        if is_restored {
            self.recover_address(link.sender)?;
        }
        if self.is_receipt_link_revoked(link)? {
            return Err(ApiError::invalid(
                "This link has ended, because its receipts now go to another address.",
            ));
        }
        let ReceiptLink { sender, address_hash, version, buyer, .. } = link;
        // The link is a second record of what a restore has lost.
        if is_restored {
            let sql = "SELECT count(*) = 0 FROM receipt_senders WHERE sender = ?1
                AND (version > ?2 OR version = ?2 AND address_hash = ?3)";
            if self.query_value(sql, (sender.0, version, address_hash))? {
                self.repeat_address(sender, address_hash, version)?;
            }
            // The link is a second record of its own existence too.
            let sql = "UPDATE receipt_senders SET linked_hash = address_hash WHERE sender = ?";
            self.send_write(sql, [sender.0])?;
            // Another address since then may have separated the buyer.
            let sql =
                "SELECT count(*) = 0 FROM receipt_senders WHERE sender = ? AND former_version > ?";
            if let Some((buyer, is_recipient)) = buyer
                && self.query_value(sql, (sender.0, version))?
            {
                self.repeat_join(buyer, sender, is_recipient.then_some(address_hash))?;
            }
        }
        self.join_viewer(guest, sender, Some(address_hash))
    }

    /// Applies an address that a restore has lost. Only its hash is known, so no receipt is mailed.
    pub(super) fn repeat_address(
        &self,
        sender: ViewerId,
        address_hash: AddressHash,
        version: u64,
    ) -> ApiResult<()> {
        if self.apply_address(sender, address_hash, version)? {
            let sql = "DELETE FROM receipt_addresses WHERE viewer = ?";
            self.execute(sql, [self.resolve_viewer(sender)?.0])?;
        }
        Ok(())
    }

    /// The time of the lost join is unknown, so all of the guest's rentals count as later ones.
    fn repeat_join(
        &self,
        guest: ViewerId,
        host: ViewerId,
        address_hash: Option<AddressHash>,
    ) -> ApiResult<()> {
        if self.resolve_viewer(guest)? == self.resolve_viewer(host)? {
            return Ok(());
        }
        let sql = "UPDATE viewer_joins SET joined_at = 0 WHERE guest = ? AND host = ?";
        match self.join_viewer(guest, host, address_hash) {
            Err(ApiError::Invalid(_)) => Ok(()),
            result => result.and_then(|()| self.send_write(sql, (guest.0, host.0))),
        }
    }

    /// Ends the links for other addresses that `requester` decides about, with the access that they
    /// have given. Returns whether the address has changed.
    pub(super) fn apply_address(
        &self,
        requester: ViewerId,
        address_hash: AddressHash,
        min_version: u64,
    ) -> ApiResult<bool> {
        let (viewer, senders) =
            (self.resolve_viewer(requester)?, self.list_own_tokens(requester, address_hash)?);
        let sql = format!("SELECT * FROM receipt_senders WHERE sender IN ({GROUP_SQL})");
        let hashes: Vec<(_, AddressHash)> = self.query_rows(&sql, [viewer.0], |row| {
            Ok((ViewerId(row.get("sender")?), row.get("address_hash")?))
        })?;
        // Anyone can give an address, but only a purchase gets a link.
        let sql = "SELECT EXISTS (SELECT 1 FROM rentals WHERE viewer = ? AND source != 'free')";
        if !hashes.is_empty() || self.query_value(sql, [viewer.0])? {
            for sender in &senders {
                let sql = "INSERT INTO receipt_senders (sender, address_hash, version) VALUES (?1, ?2, ?3)
                    ON CONFLICT (sender) DO UPDATE SET address_hash = ?2, version = max(?3, receipt_senders.version + 1),
                    former_version = iif(receipt_senders.address_hash = ?2, receipt_senders.former_version, receipt_senders.version)";
                self.send_write(sql, (sender.0, address_hash, min_version))?;
            }
        }
        let sql = "SELECT address FROM receipt_addresses WHERE viewer = ?";
        let stored = self.query_rows(sql, [viewer.0], |row| row.get::<String>(0))?.pop();
        let is_replaced = stored.is_some_and(|text| self.hash_link_address(&text) != address_hash);
        let has_changed = is_replaced
            || hashes
                .iter()
                .any(|(sender, hash)| senders.contains(sender) && *hash != address_hash);
        self.separate_recipients(requester, address_hash, has_changed).map(|()| has_changed)
    }

    /// Counts a change of address by `requester`, and returns the count of all tokens of its viewer.
    pub(super) fn add_address_correction(&self, requester: ViewerId) -> ApiResult<u64> {
        let sql =
            "UPDATE receipt_senders SET correction_count = correction_count + 1 WHERE sender = ?";
        self.execute(sql, [requester.0])?;
        let sql = format!(
            "SELECT CAST(coalesce(sum(correction_count), 0) AS BIGINT) FROM receipt_senders WHERE sender IN ({GROUP_SQL})"
        );
        self.query_value(&sql, [self.resolve_viewer(requester)?.0])
    }
}
