//! The links in receipts (journal/receipt-links.md).
//!
//! A link's code is authenticated by the storefront's key, so it opens after a restore too. Its row
//! only serves to revoke it.

use data_encoding::BASE64URL_NOPAD;

use super::{
    transaction::Store,
    viewers::{AddressHash, GROUP_SQL, ViewerId},
};
use crate::error::{ApiError, ApiResult};

/// Gives whoever has it the rentals of `sender`, the token that has given the address.
#[derive(Clone, Copy)]
pub(crate) struct ReceiptLink {
    pub(super) sender: ViewerId,
    pub(super) address_hash: AddressHash,
    mac: [u8; 16],
}

impl ReceiptLink {
    pub(crate) fn to_code(self) -> String {
        BASE64URL_NOPAD.encode(&[&self.sender.0[..], &self.address_hash, &self.mac].concat())
    }

    pub(crate) fn from_code(code: &str) -> Option<Self> {
        let bytes = BASE64URL_NOPAD.decode(code.as_bytes()).ok()?;
        let (sender, rest) = bytes.split_first_chunk()?;
        let (address_hash, mac) = rest.split_first_chunk()?;
        Some(Self {
            sender: ViewerId(*sender),
            address_hash: *address_hash,
            mac: mac.try_into().ok()?,
        })
    }
}

impl Store<'_> {
    pub(super) fn create_receipt_link(&self, sender: ViewerId, address: &str) -> ReceiptLink {
        let mac = self
            .compute_mac("blindcast v1 receipt link address", address.to_lowercase().as_bytes());
        self.sign_receipt_link(sender, mac.as_bytes().as_chunks().0[0])
    }

    fn sign_receipt_link(&self, sender: ViewerId, address_hash: AddressHash) -> ReceiptLink {
        let mac =
            self.compute_mac("blindcast v1 receipt link", &[&sender.0[..], &address_hash].concat());
        ReceiptLink { sender, address_hash, mac: mac.as_bytes().as_chunks().0[0] }
    }

    pub(super) fn record_receipt_link(&self, link: ReceiptLink) -> ApiResult<()> {
        let sql = "INSERT INTO receipt_links VALUES (?, ?, FALSE) ON CONFLICT DO NOTHING";
        self.execute(sql, (link.sender.0, link.address_hash)).map(drop)
    }

    pub(super) fn is_receipt_link_revoked(&self, link: ReceiptLink) -> ApiResult<bool> {
        let sql = "SELECT count(*) > 0 FROM receipt_links WHERE sender = ? AND address_hash = ? AND is_revoked";
        self.query_value(sql, (link.sender.0, link.address_hash))
    }

    pub(crate) fn open_receipt_link(&self, guest: ViewerId, link: ReceiptLink) -> ApiResult<()> {
        let expected = self.sign_receipt_link(link.sender, link.address_hash);
        // Hashes are compared in constant time.
        if blake3::hash(&expected.mac) != blake3::hash(&link.mac) {
            return Err(ApiError::invalid("No rental belongs to this link. Copy all of it again."));
        }
        if self.is_receipt_link_revoked(link)? {
            return Err(ApiError::invalid(
                "This link has ended, because its receipts now go to another address.",
            ));
        }
        self.record_receipt_link(link)?;
        self.join_viewer(guest, link.sender, Some(link.address_hash))
    }

    /// Ends the links that the sender of `kept` has had mailed to other addresses, with the access
    /// that they have given. If any was valid, returns how many links its viewer has had.
    pub(super) fn revoke_other_links(&self, kept: ReceiptLink) -> ApiResult<Option<usize>> {
        let sql = format!("SELECT * FROM receipt_links WHERE sender IN ({GROUP_SQL})");
        let mut links: Vec<(ViewerId, AddressHash, bool)> =
            self.query_rows(&sql, [self.resolve_viewer(kept.sender)?.0], |row| {
                Ok((ViewerId(row.get("sender")?), row.get("address_hash")?, row.get("is_revoked")?))
            })?;
        if links.is_empty() {
            return Ok(None);
        }
        let own_tokens = self.separate_recipients(kept.sender, kept.address_hash)?;
        let link_count = links.len();
        links.retain(|(sender, hash, is_revoked)| {
            own_tokens.contains(sender) && *is_revoked == (*hash == kept.address_hash)
        });
        for (sender, hash, is_revoked) in &links {
            let sql =
                "UPDATE receipt_links SET is_revoked = ? WHERE sender = ? AND address_hash = ?";
            self.execute(sql, (!is_revoked, sender.0, hash))?;
        }
        Ok(links.iter().any(|(.., was_revoked)| !was_revoked).then_some(link_count))
    }
}
