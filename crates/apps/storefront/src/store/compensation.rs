//! What each rental of a restored database is owed for the time since its backup.
//!
//! A rental has been served only while the storefront ran with a database that had it. Each
//! heartbeat file is evidence of one such period, for exactly the rentals that it has records of.
//! A restore applies these periods to each rental in order, and all other time counts as lost.
//! Lost time is repaid in time, and never makes a refund due.

use std::collections::BTreeMap;

use super::{
    availability::LOSS_START_SQL,
    evidence::{RefundEvidence, RefundSubject},
    heartbeat::{HeartbeatFile, ServicePeriod},
    transaction::Store,
};
use crate::{error::ApiResult, revision::RevisionId};

/// The seconds that have been added to a rental's `expires_at` and to its `starts_at`.
#[derive(Clone, Copy)]
pub(super) struct Compensation {
    pub(super) extension_s: u64,
    pub(super) delay_s: u64,
    /// Has been subtracted from both.
    pub(super) shortening_s: u64,
}

/// What a heartbeat file has of a rental. See the columns of `rentals`.
#[derive(Clone, Copy)]
pub(super) struct RentalRecord {
    pub(super) tag: u64,
    pub(super) total: Compensation,
    pub(super) is_interrupted: bool,
    pub(super) is_waiting: bool,
    pub(super) ended_at: Option<u64>,
    /// The start of the rental's loss, if that has not ended.
    pub(super) denied_at: Option<u64>,
    /// When the routers' leader first confirmed that loss.
    pub(super) confirmed_at: Option<u64>,
    pub(super) is_revoked: bool,
}

type RevisionScope = (RevisionId, String);

pub(super) struct RentalState {
    id: u64,
    first_rental_id: u64,
    scope: RevisionScope,
    pub(super) index: u64,
    loss_sequence: u64,
    pub(super) record: RentalRecord,
    /// `starts_at` and `expires_at` without any compensation.
    original_start_s: i64,
    original_expiry_s: i64,
    /// The time up to which `record` describes the rental.
    known_at: u64,
}

impl RentalState {
    fn get_start_s(&self) -> u64 {
        let Compensation { delay_s, shortening_s, .. } = self.record.total;
        delay_s.saturating_add_signed(self.original_start_s).saturating_sub(shortening_s)
    }

    fn get_expiry_s(&self) -> u64 {
        let Compensation { extension_s, shortening_s, .. } = self.record.total;
        extension_s.saturating_add_signed(self.original_expiry_s).saturating_sub(shortening_s)
    }

    /// Returns the time from which the rental has been neither served nor compensated.
    fn get_loss_start_s(&self) -> u64 {
        self.record.denied_at.unwrap_or(u64::MAX).min(self.known_at)
    }

    fn has_played_to_end(&self) -> bool {
        !self.record.is_interrupted && self.get_expiry_s() <= self.get_loss_start_s()
    }

    /// The record of a later restore has counted all time since its own backup as lost, so it lacks nothing.
    fn apply_period(&mut self, period: &ServicePeriod, record: RentalRecord) {
        // The backup can have a change that no heartbeat has followed.
        if period.includes_backup && self.loss_sequence > period.loss_sequence {
            self.known_at = self.known_at.max(period.end_s);
        } else if period.includes_backup || !self.has_played_to_end() {
            (self.record, self.known_at) = (record, self.known_at.max(period.end_s));
        }
    }

    /// Compensates the loss up to `end_s`. `previous_expiry_s` is that of the rental which this
    /// one extends, or 0.
    fn compensate_loss(&mut self, end_s: u64, previous_expiry_s: u64) {
        let (start_s, expiry_s) = (self.get_start_s(), self.get_expiry_s());
        let loss_start_s = self.get_loss_start_s();
        if expiry_s <= loss_start_s || self.record.is_interrupted && expiry_s <= end_s {
            return;
        }
        (self.record.denied_at, self.record.is_interrupted) = (None, false);
        let lost_s = end_s.max(previous_expiry_s).saturating_sub(loss_start_s.max(start_s));
        self.record.total.extension_s += lost_s;
        self.record.total.delay_s += if start_s > end_s { lost_s } else { 0 };
    }
}

impl Store<'_> {
    /// Returns the rentals that have changed after `loss_sequence`, oldest first.
    pub(super) fn list_rental_states(&self, loss_sequence: u64) -> ApiResult<Vec<RentalState>> {
        let sql = format!(
            "SELECT *, ({LOSS_START_SQL}) AS denied_at, coalesce(first_rental_id, id) AS first_id,
                starts_at - delay_s + shortening_s AS original_start_s,
                expires_at - extension_s + shortening_s AS original_expiry_s,
                (SELECT started_at FROM confirmed_losses
                    WHERE (revision_id, scope) = (rentals.revision_id, rentals.scope)) AS confirmed_at
            FROM rentals WHERE loss_sequence > ?"
        );
        let mut rentals = self.query_rows(&sql, [loss_sequence], |row| {
            let expiry_s: u64 = row.get("expires_at")?;
            let total = Compensation {
                extension_s: row.get("extension_s")?,
                delay_s: row.get("delay_s")?,
                shortening_s: row.get("shortening_s")?,
            };
            let record = RentalRecord {
                tag: row.get("record_tag")?,
                total,
                is_interrupted: row.get("is_interrupted")?,
                is_waiting: row.get("is_waiting")?,
                ended_at: row.get("ended_at")?,
                confirmed_at: row.get("confirmed_at")?,
                denied_at: row.get::<Option<u64>>("denied_at")?.filter(|at| *at < expiry_s),
                is_revoked: row.get("is_revoked")?,
            };
            Ok(RentalState {
                id: row.get("id")?,
                first_rental_id: row.get("first_id")?,
                scope: (row.get("revision_id")?, row.get("scope")?),
                index: row.get("record_index")?,
                loss_sequence: row.get("loss_sequence")?,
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
    pub(super) fn restore_compensations(
        &self,
        file: &HeartbeatFile,
        backup_s: u64,
    ) -> ApiResult<()> {
        let (heartbeat_s, periods) = self.start_service_period(file)?;
        let known_at = if heartbeat_s == 0 { backup_s } else { heartbeat_s };
        let Some(last_s) = periods.iter().map(|period| period.end_s).max() else {
            // The title may have returned for these. Otherwise its next check decides again.
            let sql =
                "SELECT id FROM rentals WHERE is_interrupted AND NOT is_revoked AND expires_at > ?";
            return self.withdraw_refunds(&self.query_rows(sql, [known_at], |row| row.get(0))?);
        };
        let end_s = last_s.max(known_at);
        let mut rentals = self.list_rental_states(0)?;
        rentals.retain(|rental| !rental.record.is_revoked);
        let mut denials = BTreeMap::new();
        for rental in &mut rentals {
            rental.known_at = known_at;
            let was_interrupted = rental.record.is_interrupted;
            for period in &periods {
                if let Some(record) = period.find_record(rental.index, rental.record.tag) {
                    rental.apply_period(period, record);
                }
            }
            // The files of earlier releases record no decision.
            rental.record.is_interrupted |= was_interrupted && rental.get_expiry_s() <= known_at;
            if let Some(denied_at) = rental.record.denied_at.filter(|_| rental.known_at >= end_s) {
                let (start_s, confirmed_s) =
                    denials.entry(rental.scope.clone()).or_insert((denied_at, None));
                *start_s = denied_at.min(*start_s);
                *confirmed_s = confirmed_s.or(rental.record.confirmed_at);
            }
        }
        let mut expiries_s = BTreeMap::new();
        for rental in &mut rentals {
            let previous_expiry_s = expiries_s.entry(rental.first_rental_id).or_default();
            if rental.known_at < end_s {
                // The end of its scope's denial compensates the time since the start of that.
                let end_s = denials.get(&rental.scope).map_or(end_s, |(start_s, _)| *start_s);
                rental.compensate_loss(end_s, *previous_expiry_s);
            }
            *previous_expiry_s = rental.get_expiry_s();
            self.set_compensation(rental.id, &rental.record)?;
        }
        self.restart_losses(end_s, &denials)
    }

    fn set_compensation(&self, rental_id: u64, record: &RentalRecord) -> ApiResult<()> {
        let RentalRecord { total, is_interrupted, .. } = *record;
        let sql =
            "UPDATE rentals SET expires_at = expires_at + ?2 - extension_s + shortening_s - ?6,
                extension_s = ?2, shortening_s = ?6,
                starts_at = starts_at + ?3 - delay_s + shortening_s - ?6, delay_s = ?3,
                is_waiting = ?4 OR is_waiting AND NOT ?7, ended_at = ?5
            WHERE id = ?1 RETURNING is_interrupted";
        let parameters = (
            rental_id,
            total.extension_s,
            total.delay_s,
            record.is_waiting,
            record.ended_at,
            total.shortening_s,
            record.ended_at.is_some(),
        );
        match (self.query_value(sql, parameters)?, is_interrupted) {
            (true, false) => self.withdraw_refunds(&[rental_id]),
            (false, true) => self.decide_refund(
                RefundSubject::Rentals(&[rental_id]),
                RefundEvidence::RecordedDecision,
            ),
            _ => Ok(()),
        }
    }

    /// All that was lost before `end_s` is compensated, so the backup's denials count from then.
    /// The exceptions are the scopes in `denials`, each with its `denied_at` and `confirmed_at`.
    fn restart_losses(
        &self,
        end_s: u64,
        denials: &BTreeMap<RevisionScope, (u64, Option<u64>)>,
    ) -> ApiResult<()> {
        for sql in [
            "UPDATE revisions SET denied_at = iif(denial IS NULL, NULL, ?1), available_at = ?1,
                has_read_outage = FALSE",
            "UPDATE scope_losses SET denied_at = ?1",
            "UPDATE clock SET heartbeat_at = ?1, outage_at = NULL",
        ] {
            self.execute(sql, [end_s])?;
        }
        let sql =
            "DELETE FROM confirmed_losses RETURNING revision_id, scope, started_at, duration_s";
        let confirmed: BTreeMap<RevisionScope, (u64, u64)> =
            BTreeMap::from_iter(self.query_rows(sql, (), |row| {
                Ok(((row.get(0)?, row.get(1)?), (row.get(2)?, row.get(3)?)))
            })?);
        // The loss may be that of a revision which the backup lacks. Rentals move by scope, so it is
        // that of the rental's scope, and the next check ends it if the backup's revision plays.
        for (key @ (revision_id, scope), (start_s, confirmed_s)) in denials {
            self.execute(
                "INSERT INTO scope_losses VALUES (?1, ?2, ?3)
                ON CONFLICT (revision_id, scope) DO UPDATE SET denied_at = ?3",
                (revision_id, scope, start_s),
            )?;
            // The rentals that have ended in a loss that continues keep their claim to a refund.
            let same_loss = confirmed.get(key).filter(|(started_at, _)| started_at >= start_s);
            let later_loss = confirmed_s.map(|time_s| (time_s, 0));
            if let Some((started_at, duration_s)) = same_loss.copied().or(later_loss) {
                let sql = "INSERT INTO confirmed_losses VALUES (?, ?, ?, ?, ?)";
                self.execute(sql, (revision_id, scope, started_at, end_s, duration_s))?;
            }
        }
        Ok(())
    }
}
