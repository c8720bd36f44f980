//! The client's own check of promise P1.

use std::collections::BTreeSet;

use blindcast_format::{PeerId, PublicKey, Signed};
use blindcast_protocol::storage::{REPLICA_COUNT, Receipt};

use super::UploadError;

/// Returns the signers of `expected` if they are enough distinct tabs.
pub(super) fn verify_receipts(
    expected: &Receipt,
    receipts: &[Signed<Receipt>],
) -> Result<Vec<PeerId>, UploadError> {
    let holders: BTreeSet<_> = (receipts.iter())
        .filter(|receipt| receipt.verify() == Ok(expected))
        .map(|receipt| receipt.get_signer().to_peer_id())
        .collect();
    if holders.len() < REPLICA_COUNT {
        return Err(UploadError::InvalidReceipts(expected.pack.id));
    }
    Ok(holders.into_iter().collect())
}

/// Returns whether one of `archives` signed `expected`.
pub(super) fn has_archive_receipt(
    expected: &Receipt,
    receipts: &[Signed<Receipt>],
    archives: &[PublicKey],
) -> bool {
    receipts
        .iter()
        .any(|receipt| archives.contains(&receipt.get_signer()) && receipt.verify() == Ok(expected))
}

#[cfg(test)]
mod tests {
    use blindcast_format::{ClusterId, PackId, PackRef, PackSerial, SigningKey};

    use super::*;

    #[test]
    fn requires_three_distinct_signers_of_the_exact_receipt() {
        let pack = PackRef { serial: PackSerial(7), id: PackId([1; 32]), length: 100 };
        let expected = Receipt { cluster: ClusterId([2; 16]), pack, nonce: [3; 16] };
        let sign = |tab: u8, receipt| SigningKey::from_seed(&[tab; 32]).sign(receipt);
        let verify_with_third =
            |third| verify_receipts(&expected, &[sign(1, expected), sign(2, expected), third]);
        assert_eq!(verify_with_third(sign(3, expected)).unwrap().len(), 3);
        let earlier_pack = PackRef { serial: PackSerial(6), ..pack };
        for third in [
            sign(2, expected),
            sign(3, Receipt { nonce: [4; 16], ..expected }),
            sign(3, Receipt { pack: earlier_pack, ..expected }),
            sign(3, Receipt { cluster: ClusterId([5; 16]), ..expected }),
        ] {
            assert!(matches!(verify_with_third(third), Err(UploadError::InvalidReceipts(_))));
        }
    }
}
