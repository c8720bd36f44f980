//! The rentals that a delegate has revoked for a title. That set only grows.

use std::ops::RangeInclusive;

use blindcast_format::{PublicKey, RentalId, TitleId};

use crate::{
    RevocationTarget,
    schema::Revocations,
    table::{ReadTables, StorageResult},
};

type RevocationKey = (TitleId, [u8; 33]);

fn get_rental_keys(title: TitleId, delegate: PublicKey) -> RangeInclusive<RevocationKey> {
    let get_key = |byte| RevocationTarget::DelegatedRental(delegate, RentalId([byte; 16])).to_key();
    (title, get_key(0))..=(title, get_key(u8::MAX))
}

pub(crate) fn list_revoked_rentals(
    tables: &impl ReadTables,
    title: TitleId,
    delegate: PublicKey,
) -> StorageResult<Vec<RentalId>> {
    let keys = get_rental_keys(title, delegate);
    let rows = tables.list_while::<Revocations>(keys.start(), |key| keys.contains(key))?;
    Ok(rows.iter().filter_map(|((_, key), ())| key.last_chunk().copied().map(RentalId)).collect())
}

/// Returns whether a ticket of `delegate` covers a revoked rental. A ticket of version 1 has no
/// `rental_ids` and may cover any, so the delegate's first revocation stops it.
pub(crate) fn has_revoked_rental(
    tables: &impl ReadTables,
    title: TitleId,
    delegate: PublicKey,
    rental_ids: Option<&[RentalId]>,
) -> StorageResult<bool> {
    let Some(rental_ids) = rental_ids else {
        let get_key = |time| RevocationTarget::DelegatedInterval(delegate, [time; 2]).to_key();
        let interval_keys = (title, get_key(0))..=(title, get_key(u64::MAX));
        for keys in [interval_keys, get_rental_keys(title, delegate)] {
            let first = tables.find_first::<Revocations>(keys.start())?;
            if first.is_some_and(|(key, ())| keys.contains(&key)) {
                return Ok(true);
            }
        }
        return Ok(false);
    };
    for &rental in rental_ids {
        let key = RevocationTarget::DelegatedRental(delegate, rental).to_key();
        if tables.get::<Revocations>(&(title, key))?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}
