//! Upload leases and the reservation of packs.

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::{PackId, PackRef, PublicKey, TitleId};
use blindcast_protocol::owner::BOOKING_DURATION;

use crate::{
    CatalogTime, LeaseId, MAX_LEASE_COUNT, MAX_LEASE_DURATION, MAX_RESERVATION_PACK_COUNT, Member,
    Outcome, PackReservation, Rejection,
    schema::{
        BookingRow, Bookings, FormerOwners, LeasePacks, LeaseRow, Leases, Members, PackRow, Packs,
        ReservationRow, Reservations, Takedowns, Titles,
    },
    table::{StorageResult, WriteTables},
    transaction::{ApplyError, ApplyResult, Transaction, check_limit},
};

impl Member {
    pub(crate) fn check_quota(&self, requested_bytes: u64) -> Result<(), Rejection> {
        let Self { used_bytes, quota_bytes, .. } = *self;
        if requested_bytes > 0 && used_bytes + requested_bytes > quota_bytes {
            return Err(Rejection::QuotaExceeded { used_bytes, requested_bytes, quota_bytes });
        }
        Ok(())
    }
}

impl<T: WriteTables> Transaction<'_, T> {
    pub(crate) fn reserve(
        &mut self,
        owner: PublicKey,
        lease: LeaseId,
        title: TitleId,
        duration: Duration,
        reservations: &[PackReservation],
        booked_bytes: u64,
    ) -> ApplyResult<Outcome> {
        let member = self.authorize_upload(owner, title)?;
        check_limit("reserved pack count", reservations.len(), MAX_RESERVATION_PACK_COUNT)?;
        self.check_lease(owner, lease, title)?;
        self.check_lease_is_unreleased(owner, lease)?;
        let saved_packs: BTreeMap<_, _> = if reservations.is_empty() {
            BTreeMap::new()
        } else {
            self.list_saved_packs(title)?.into_iter().map(|pack| (pack.id, pack)).collect()
        };
        let (new_count, requested_bytes) =
            self.measure_new_packs(owner, title, reservations, &saved_packs)?;
        self.check_pack_allowance(owner, &member, new_count)?;
        let quota_result = member.check_quota(requested_bytes).map_err(ApplyError::from);
        match quota_result.and_then(|()| self.check_retention(owner, &member, requested_bytes)) {
            // Until the uploader's `Release`, these packs would make the member's other uploads fail.
            Err(ApplyError::Rejected(cause))
                if self.has_term()? && self.tables.get::<Leases>(&(owner, lease))?.is_some() =>
            {
                self.end_lease(owner, lease)?;
                return Ok(Outcome::LeaseEnded { cause });
            }
            result => result?,
        }

        let expires = self.compute_deadline(duration.min(MAX_LEASE_DURATION));
        self.tables.insert::<Leases>((owner, lease), LeaseRow { title, expires })?;
        self.update_member(owner, |member| member.used_bytes += requested_bytes)?;
        self.update_usage(owner, |usage| usage.pack_count += new_count)?;
        let has_term = self.has_term()?;
        if has_term {
            self.update_booking((owner, title), booked_bytes, requested_bytes)?;
        }
        let packs = reservations.iter().map(|reservation| match saved_packs.get(&reservation.id) {
            Some(pack) if has_term => {
                self.tables.insert::<LeasePacks>(((owner, lease), pack.serial), ()).map(|()| *pack)
            }
            Some(pack) => Ok(*pack),
            None => self.reserve_pack(owner, lease, title, reservation),
        });
        Ok(Outcome::Reserved { packs: packs.collect::<StorageResult<_>>()?, expires })
    }

    /// Returns the part of `planned_bytes` that needs a booking, if it fits beside the other bookings.
    pub(crate) fn check_space(
        &self,
        key @ (owner, title): (PublicKey, TitleId),
        first_packs: &[PackReservation],
        planned_bytes: u64,
        max_total_bytes: u64,
    ) -> ApplyResult<u64> {
        let member = self.authorize_upload(owner, title)?;
        let saved_packs = self.list_saved_packs(title)?;
        // Another device has saved the same packs since the upload was planned.
        if first_packs
            .first()
            .is_some_and(|first| saved_packs.iter().any(|pack| pack.id == first.id))
        {
            return Ok(0);
        }
        let mut required_bytes = planned_bytes;
        for (_, row) in self.tables.list_prefix::<Reservations, _, _>(key)? {
            let length = self.tables.get::<Packs>(&row.serial)?.map_or(0, |pack| pack.length);
            required_bytes = required_bytes.saturating_sub(length.into());
        }
        let free_bytes = (self.tables.list_all::<Bookings>()?.into_iter())
            .filter(|(other, row)| *other != key && Some(row.expires) > self.clock)
            .map(|(_, row)| row.remaining_bytes)
            .fold(
                max_total_bytes.saturating_sub(self.counters.totals.pack_bytes),
                u64::saturating_sub,
            );
        if required_bytes > free_bytes {
            return Err(Rejection::NoSpace { required_bytes, free_bytes }.into());
        }
        // A member's bookings together stay within its quota.
        let free_quota_bytes = (self.tables.list_prefix::<Bookings, _, _>(owner)?.into_iter())
            .filter(|(other, _)| *other != title)
            .map(|(_, row)| row.remaining_bytes)
            .fold(member.quota_bytes.saturating_sub(member.used_bytes), u64::saturating_sub);
        Ok(required_bytes.min(free_quota_bytes))
    }

    /// Raises a title's booking to `booked_bytes`, subtracts `reserved_bytes`, and renews it.
    fn update_booking(
        &mut self,
        key: (PublicKey, TitleId),
        booked_bytes: u64,
        reserved_bytes: u64,
    ) -> StorageResult<()> {
        let previous_bytes =
            self.tables.get::<Bookings>(&key)?.map_or(0, |row| row.remaining_bytes);
        let expires = self.compute_deadline(BOOKING_DURATION);
        let remaining_bytes = previous_bytes.max(booked_bytes).saturating_sub(reserved_bytes);
        self.tables.insert::<Bookings>(key, BookingRow { remaining_bytes, expires })
    }

    /// Returns the member if it may add to `title`.
    pub(crate) fn authorize_upload(&self, owner: PublicKey, title: TitleId) -> ApplyResult<Member> {
        let member = self.tables.get::<Members>(&owner)?.filter(|member| member.is_enrolled);
        let member = member.ok_or(Rejection::NotEnrolled { owner })?;
        let is_foreign = match self.tables.get::<Titles>(&title)? {
            Some(row) => row.owner != owner,
            // The ID derives from the owner's key and file, so the owner cannot choose another.
            None => {
                let owners = self.tables.list_prefix::<FormerOwners, _, _>(title)?;
                !owners.is_empty() && !owners.contains(&(owner, ()))
            }
        };
        if is_foreign {
            return Err(Rejection::NotAuthorized { requester: owner, title }.into());
        }
        if self.tables.get::<Takedowns>(&title)?.is_some() {
            return Err(Rejection::TakenDown { title }.into());
        }
        Ok(member)
    }

    fn check_lease(&self, owner: PublicKey, lease: LeaseId, title: TitleId) -> ApplyResult {
        match self.tables.get::<Leases>(&(owner, lease))? {
            Some(row) if row.title == title => Ok(()),
            Some(row) => {
                let reason = format!("the lease is for title {}, not {title}", row.title);
                Err(Rejection::Invalid { reason }.into())
            }
            None => {
                let lease_count = self.tables.list_prefix::<Leases, _, _>(owner)?.len() + 1;
                Ok(check_limit("open lease count", lease_count, MAX_LEASE_COUNT)?)
            }
        }
    }

    /// Returns the number and the total length of the distinct packs that are not live yet.
    fn measure_new_packs(
        &self,
        owner: PublicKey,
        title: TitleId,
        reservations: &[PackReservation],
        saved_packs: &BTreeMap<PackId, PackRef>,
    ) -> ApplyResult<(u64, u64)> {
        let mut new_lengths = BTreeMap::new();
        for &PackReservation { id, length, .. } in reservations {
            let reserved_row = match self.tables.get::<Reservations>(&((owner, title), id))? {
                Some(reservation) => self.tables.get::<Packs>(&reservation.serial)?,
                None => None,
            };
            let live_length =
                reserved_row.map(|row| row.length).or(saved_packs.get(&id).map(|pack| pack.length));
            let expected = live_length.unwrap_or_else(|| *new_lengths.entry(id).or_insert(length));
            if length != expected || length == 0 {
                let reason = format!("pack {id} has length {length}: zero, or not {expected}");
                return Err(Rejection::Invalid { reason }.into());
            }
        }
        Ok((new_lengths.len() as u64, new_lengths.into_values().map(u64::from).sum()))
    }

    fn reserve_pack(
        &mut self,
        owner: PublicKey,
        lease: LeaseId,
        title: TitleId,
        &PackReservation { id, length, is_parity }: &PackReservation,
    ) -> StorageResult<PackRef> {
        let key = ((owner, title), id);
        let mut row = match self.tables.get::<Reservations>(&key)? {
            Some(row) => row,
            None => {
                let pack = PackRow { id, length, title, is_parity, revision: None };
                ReservationRow { serial: self.add_pack(pack)?, lease_count: 0 }
            }
        };
        let lease_key = ((owner, lease), row.serial);
        if self.tables.get::<LeasePacks>(&lease_key)?.is_none() {
            row.lease_count += 1;
            self.tables.insert::<LeasePacks>(lease_key, ())?;
            self.tables.insert::<Reservations>(key, row)?;
        }
        Ok(PackRef { serial: row.serial, id, length })
    }

    pub(crate) fn end_lease(&mut self, owner: PublicKey, lease: LeaseId) -> StorageResult<()> {
        let row = self.tables.get::<Leases>(&(owner, lease))?;
        self.tables.remove::<Leases>(&(owner, lease))?;
        if let Some(LeaseRow { title, .. }) = row
            && self.tables.get::<Bookings>(&(owner, title))?.is_some()
            && self
                .tables
                .list_prefix::<Leases, _, _>(owner)?
                .iter()
                .all(|(_, other)| other.title != title)
        {
            self.tables.remove::<Bookings>(&(owner, title))?;
        }
        self.release_unsaved_packs(owner, lease)?;
        let serials = self.tables.list_prefix::<LeasePacks, _, _>((owner, lease))?;
        (serials.into_iter()).try_for_each(|(serial, ())| {
            self.tables.remove::<LeasePacks>(&((owner, lease), serial))
        })
    }

    /// Takes the unsaved packs out of a lease, and removes those that no other lease holds.
    pub(crate) fn release_unsaved_packs(
        &mut self,
        owner: PublicKey,
        lease: LeaseId,
    ) -> StorageResult<()> {
        for (serial, ()) in self.tables.list_prefix::<LeasePacks, _, _>((owner, lease))? {
            let pack = self.tables.get::<Packs>(&serial)?;
            let Some(pack) = pack.filter(|pack| pack.revision.is_none()) else { continue };
            self.tables.remove::<LeasePacks>(&((owner, lease), serial))?;
            let key = ((owner, pack.title), pack.id);
            match self.tables.get::<Reservations>(&key)? {
                Some(row) if row.lease_count > 1 => {
                    let row = ReservationRow { lease_count: row.lease_count - 1, ..row };
                    self.tables.insert::<Reservations>(key, row)?;
                }
                _ => {
                    self.tables.remove::<Reservations>(&key)?;
                    self.remove_pack(owner, serial)?;
                }
            }
        }
        Ok(())
    }

    pub(crate) fn expire_leases(&mut self, time: CatalogTime) -> StorageResult<()> {
        for ((owner, lease), row) in self.tables.list_all::<Leases>()? {
            if row.expires <= time {
                self.end_lease(owner, lease)?;
            }
        }
        Ok(())
    }
}
