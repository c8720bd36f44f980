//! What each rental of a restored database is owed for the time since its backup.
//!
//! A rental has been served only while the storefront ran with a database that had it. Each
//! heartbeat file is evidence of one such period, for exactly the rentals that it has records of.
//! A restore applies these periods to each rental in order, and all other time counts as lost.

use std::collections::BTreeMap;

use super::{
    availability::{IS_RESUMABLE_SQL, LOSS_START_SQL},
    heartbeat::{HeartbeatFile, ServicePeriod},
    transaction::Store,
    values::parse_column,
};
use crate::{error::ApiResult, revision::RevisionId};

/// The seconds that have been added to a rental's `expires_at` and to its `starts_at`.
#[derive(Clone, Copy)]
pub(super) struct Compensation {
    pub(super) extension_s: u64,
    pub(super) delay_s: u64,
}

/// What a heartbeat file has of a rental. See the columns of `rentals`.
#[derive(Clone, Copy)]
pub(super) struct RentalRecord {
    pub(super) tag: u64,
    pub(super) total: Compensation,
    pub(super) is_interrupted: bool,
    /// The start of the rental's loss, if that has not ended.
    pub(super) denied_at: Option<u64>,
    pub(super) is_revoked: bool,
    pub(super) restored_at: u64,
    pub(super) restored: Compensation,
}

type RevisionScope = (RevisionId, String);

pub(super) struct RentalState {
    id: u64,
    first_rental_id: u64,
    scope: RevisionScope,
    created_at: u64,
    /// See [`IS_RESUMABLE_SQL`].
    is_resumable: bool,
    pub(super) index: u64,
    pub(super) record: RentalRecord,
    /// `starts_at` and `expires_at` without any compensation.
    original_start_s: i64,
    original_expiry_s: i64,
    /// The time up to which `record` describes the rental.
    known_at: u64,
}

impl RentalState {
    fn get_start_s(&self) -> u64 {
        self.record.total.delay_s.saturating_add_signed(self.original_start_s)
    }

    fn get_expiry_s(&self) -> u64 {
        self.record.total.extension_s.saturating_add_signed(self.original_expiry_s)
    }

    /// Returns the time from which the rental has been neither served nor compensated.
    fn get_loss_start_s(&self) -> u64 {
        self.record.denied_at.unwrap_or(u64::MAX).min(self.known_at)
    }

    fn has_played_to_end(&self) -> bool {
        !self.record.is_interrupted && self.get_expiry_s() <= self.get_loss_start_s()
    }

    fn apply_period(&mut self, period: &ServicePeriod, mut record: RentalRecord) {
        if !period.includes_backup {
            if self.has_played_to_end() {
                return;
            }
            // The period's restore counted all time since `restored_at` as lost. The part of that
            // time which is known here gets its known compensation instead.
            let loss_start_s = self.get_loss_start_s();
            if record.restored_at <= loss_start_s && loss_start_s < self.get_expiry_s() {
                let start_s = record.restored_at.max(self.get_start_s());
                let known_s = loss_start_s.saturating_sub(start_s);
                let (known, total, restored) = (self.record.total, record.total, record.restored);
                record.total = Compensation {
                    extension_s: known.extension_s
                        + total.extension_s.saturating_sub(restored.extension_s + known_s),
                    delay_s: known.delay_s
                        + total.delay_s.saturating_sub(restored.delay_s + known_s),
                };
                record.denied_at = record.denied_at.map(|time_s| time_s.max(loss_start_s));
            }
        }
        (self.record, self.known_at) = (record, self.known_at.max(period.end_s));
    }

    /// Adds the loss in `stored`, which is from a database that is newer than all periods.
    fn keep_later_loss(&mut self, stored: RentalRecord) {
        if stored.denied_at.is_some() {
            self.record.denied_at = self.record.denied_at.or(stored.denied_at);
        } else if stored.is_interrupted {
            // The rental ended during the loss.
            self.record = stored;
        }
    }

    /// Compensates the loss up to `end_s`. `previous_expiry_s` is that of the rental which this
    /// one extends, or 0.
    fn compensate_loss(&mut self, end_s: u64, previous_expiry_s: u64) {
        let (start_s, expiry_s) = (self.get_start_s(), self.get_expiry_s());
        let loss_start_s = self.get_loss_start_s();
        if expiry_s <= loss_start_s {
            return;
        }
        let is_extended = expiry_s > end_s || self.is_resumable;
        (self.record.denied_at, self.record.is_interrupted) = (None, !is_extended);
        if is_extended {
            let lost_s = end_s.max(previous_expiry_s).saturating_sub(loss_start_s.max(start_s));
            self.record.total.extension_s += lost_s;
            self.record.total.delay_s += if start_s > end_s { lost_s } else { 0 };
        }
    }
}

impl Store<'_> {
    /// Returns the rentals that have changed after `loss_sequence`, oldest first.
    pub(super) fn list_rental_states(&self, loss_sequence: u64) -> ApiResult<Vec<RentalState>> {
        let sql = format!(
            "SELECT *, ({LOSS_START_SQL}) AS denied_at, coalesce(first_rental_id, id) AS first_id,
                {IS_RESUMABLE_SQL} AS is_resumable,
                starts_at - delay_s AS original_start_s, expires_at - extension_s AS original_expiry_s
            FROM rentals WHERE loss_sequence > ?"
        );
        let mut rentals = self.query_rows(&sql, [loss_sequence], |row| {
            let expiry_s: u64 = row.get("expires_at")?;
            let read_compensation = |extension, delay| -> ApiResult<_> {
                Ok(Compensation { extension_s: row.get(extension)?, delay_s: row.get(delay)? })
            };
            let record = RentalRecord {
                tag: row.get("record_tag")?,
                total: read_compensation("extension_s", "delay_s")?,
                is_interrupted: row.get("is_interrupted")?,
                denied_at: row.get::<Option<u64>>("denied_at")?.filter(|at| *at < expiry_s),
                is_revoked: row.get("is_revoked")?,
                restored_at: row.get("restored_at")?,
                restored: read_compensation("restored_extension_s", "restored_delay_s")?,
            };
            Ok(RentalState {
                id: row.get("id")?,
                first_rental_id: row.get("first_id")?,
                scope: (row.get("revision_id")?, row.get("scope")?),
                created_at: row.get("created_at")?,
                is_resumable: row.get("is_resumable")?,
                index: row.get("record_index")?,
                record,
                original_start_s: row.get("original_start_s")?,
                original_expiry_s: row.get("original_expiry_s")?,
                known_at: self.now_s,
            })
        })?;
        rentals.sort_by_key(|rental| rental.id);
        Ok(rentals)
    }

    /// Gives the rentals of a backup from `backup_s` their compensation up to the last heartbeat in
    /// any file. Without a file, the downtime starts at the backup's heartbeat.
    ///
    /// `is_live` says that an earlier release, which writes no heartbeats, has served the database
    /// until now. Returns the creation time of the newest rental that a file also has, or 0.
    pub(super) fn restore_compensations(
        &self,
        file: &HeartbeatFile,
        backup_s: u64,
        is_live: bool,
    ) -> ApiResult<u64> {
        let (heartbeat_s, periods) = self.start_service_period(file)?;
        let known_at = if heartbeat_s == 0 { backup_s } else { heartbeat_s };
        let Some(last_s) = periods.iter().map(|period| period.end_s).max() else {
            let sql = format!(
                "UPDATE rentals SET restored_at = min(?1, coalesce(({LOSS_START_SQL}), ?1)),
                    restored_extension_s = extension_s, restored_delay_s = delay_s"
            );
            let start_s = if heartbeat_s == 0 { self.now_s } else { heartbeat_s };
            return self.execute(&sql, [start_s]).map(|_| 0);
        };
        let end_s = if is_live { self.now_s } else { last_s.max(known_at) };
        let mut rentals = self.list_rental_states(0)?;
        rentals.retain(|rental| !rental.record.is_revoked);
        let (mut denials, mut common_s) = (BTreeMap::new(), 0);
        let (return_s, mut return_expiries_s) =
            (last_s.max(file.read_outage_time_s()), BTreeMap::new());
        for rental in &mut rentals {
            let mut is_in_last_period = false;
            let (mut stored, stored_expiry_s) = (rental.record, rental.get_expiry_s());
            rental.known_at = known_at;
            for period in &periods {
                if let Some(record) = period.find_record(rental.index, rental.record.tag) {
                    common_s = rental.created_at;
                    is_in_last_period |= period.end_s == last_s;
                    rental.apply_period(period, record);
                }
            }
            if is_live {
                // A loss that was open at the return ends there, unless the database continues it.
                if is_in_last_period {
                    let previous_expiry_s =
                        return_expiries_s.entry(rental.first_rental_id).or_default();
                    rental.known_at = last_s;
                    rental.compensate_loss(return_s, *previous_expiry_s);
                    (*previous_expiry_s, rental.known_at) =
                        (rental.get_expiry_s(), known_at.max(return_s));
                    stored.denied_at = stored.denied_at.map(|time_s| time_s.max(return_s));
                }
                rental.known_at = rental.known_at.max(stored_expiry_s.min(end_s));
                rental.keep_later_loss(stored);
            }
            if let Some(denied_at) = rental.record.denied_at.filter(|_| rental.known_at >= end_s) {
                let start_s = denials.entry(rental.scope.clone()).or_insert(denied_at);
                *start_s = denied_at.min(*start_s);
            }
        }
        let mut expiries_s = BTreeMap::new();
        for rental in &mut rentals {
            rental.record.restored_at = rental.get_loss_start_s();
            rental.record.restored = rental.record.total;
            let previous_expiry_s = expiries_s.entry(rental.first_rental_id).or_default();
            if rental.known_at < end_s {
                // The end of its scope's denial compensates the time since the start of that.
                let end_s = denials.get(&rental.scope).copied().unwrap_or(end_s);
                rental.compensate_loss(end_s, *previous_expiry_s);
            }
            *previous_expiry_s = rental.get_expiry_s();
            self.set_compensation(rental.id, &rental.record)?;
        }
        self.restart_losses(end_s, &denials).map(|()| common_s)
    }

    /// Makes the rental's payment due a refund and returns its voucher, or undoes both.
    pub(super) fn set_interruption(&self, rental_id: u64, is_interrupted: bool) -> ApiResult<()> {
        for sql in [
            "UPDATE rentals SET is_interrupted = ? WHERE id = ?",
            "UPDATE orders SET refund_reason = iif(?, 'unavailable', NULL) WHERE rental_id = ?",
            "UPDATE vouchers SET is_returned = ? WHERE rental_id = ?",
        ] {
            self.execute(sql, (is_interrupted, rental_id))?;
        }
        Ok(())
    }

    fn set_compensation(&self, rental_id: u64, record: &RentalRecord) -> ApiResult<()> {
        let RentalRecord { total, is_interrupted, restored_at, restored, .. } = *record;
        let sql = "UPDATE rentals SET expires_at = expires_at + ?2 - extension_s, extension_s = ?2,
                starts_at = starts_at + ?3 - delay_s, delay_s = ?3, is_interrupted = ?4
            WHERE id = ?1 AND (extension_s, delay_s, is_interrupted) != (?2, ?3, ?4)";
        if self.execute(sql, (rental_id, total.extension_s, total.delay_s, is_interrupted))? > 0 {
            self.set_interruption(rental_id, is_interrupted)?;
        }
        let sql =
            "UPDATE rentals SET restored_at = ?, restored_extension_s = ?, restored_delay_s = ?
            WHERE id = ?";
        self.execute(sql, (restored_at, restored.extension_s, restored.delay_s, rental_id))
            .map(drop)
    }

    /// All that was lost before `end_s` is compensated, so the backup's denials count from then.
    /// The exceptions are the scopes in `denials`, each with the start of its loss.
    fn restart_losses(&self, end_s: u64, denials: &BTreeMap<RevisionScope, u64>) -> ApiResult<()> {
        for sql in [
            "UPDATE revisions SET denied_at = iif(denial IS NULL, NULL, ?1), available_at = ?1,
                has_read_outage = FALSE",
            "UPDATE scope_losses SET denied_at = ?1",
            "UPDATE clock SET heartbeat_at = ?1, outage_at = NULL",
        ] {
            self.execute(sql, [end_s])?;
        }
        // The loss may be that of a revision which the backup lacks. Rentals move by scope, so it is
        // that of the rental's scope, and the next check ends it if the backup's revision plays.
        for ((revision_id, scope), start_s) in denials {
            self.execute(
                "INSERT INTO scope_losses VALUES (?1, ?2, ?3)
                ON CONFLICT (revision_id, scope) DO UPDATE SET denied_at = ?3",
                (revision_id, scope, start_s),
            )?;
        }
        let sql = format!(
            "SELECT DISTINCT title_id, revision_id, scope, ({LOSS_START_SQL}) AS denied_at
            FROM rentals WHERE expires_at > ({LOSS_START_SQL})"
        );
        let losses = self.query_rows(&sql, (), |row| {
            let scope: String = row.get("scope")?;
            Ok((
                parse_column(row, "title_id")?,
                row.get("revision_id")?,
                scope,
                row.get("denied_at")?,
            ))
        })?;
        losses.into_iter().try_for_each(|(title_id, revision_id, scope, start_s)| {
            self.set_unavailability_refunds(title_id, revision_id, Some(&scope), start_s, true)
        })
    }
}
