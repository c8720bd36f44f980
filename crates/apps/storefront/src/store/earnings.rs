//! Payments and refunds by calendar month, in UTC.

use std::{cmp::Reverse, collections::BTreeMap};

use blindcast_format::{PublicKey, TitleId};
use blindcast_listing::{Amount, Share};

use super::{
    co_producers::select_co_producers, shares::divide_amount, transaction::Store,
    values::parse_column,
};
use crate::{
    clock::{format_month, format_time, parse_month},
    error::{ApiError, ApiResult},
};

/// A refund counts in the month in which it succeeded, and negatively in that of a later failure.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    pub(crate) payment_count: u64,
    gross: i64,
    refunded: i64,
}

impl Totals {
    pub(crate) fn add_totals(&mut self, other: Self) {
        self.payment_count += other.payment_count;
        self.gross += other.gross;
        self.refunded += other.refunded;
    }

    /// Returns a part for each of `weights`. Their amounts add up to these, and each counts all payments.
    fn divide_totals(self, currency: &str, weights: &[u64]) -> Vec<Self> {
        let divide = |amount: i64| {
            let parts = divide_amount(Amount(amount.unsigned_abs()), currency, weights);
            parts.into_iter().map(move |part| amount.signum() * part.0 as i64)
        };
        let parts = divide(self.gross).zip(divide(self.refunded));
        parts.map(|(gross, refunded)| Self { gross, refunded, ..self }).collect()
    }

    /// Returns the gross, refunded and net amounts. The last two may be negative.
    pub(crate) fn format_amounts(self, currency: &str) -> [String; 3] {
        [self.gross, self.refunded, self.gross - self.refunded].map(|amount| {
            let sign = if amount < 0 { "-" } else { "" };
            format!("{sign}{}", Amount(amount.unsigned_abs()).format_number(currency))
        })
    }
}

pub(crate) struct Earnings {
    pub(crate) title_id: TitleId,
    /// Such as `2027-01`.
    pub(crate) month: String,
    pub(crate) currency: String,
    pub(crate) totals: Totals,
    /// `totals` by the start of the latest change of co-producers before the payment, or 0.
    periods: BTreeMap<u64, Totals>,
}

impl Store<'_> {
    /// Returns the titles with a payment before `end_s` whose shares a restore has left unknown.
    pub(super) fn list_unconfirmed_earners(&self, end_s: u64) -> ApiResult<Vec<TitleId>> {
        let sql = "SELECT titles.id FROM titles JOIN revisions ON revisions.id = titles.revision_id
            WHERE is_unconfirmed AND EXISTS (SELECT 1 FROM orders WHERE orders.title_id = titles.id
                AND paid_at >= (SELECT min(start_at) FROM lost_intervals) AND paid_at < ?)";
        self.query_rows(sql, [end_s], |row| parse_column(row, "id"))
    }

    /// Fails if `month` has ended, and Stripe or the routers may know more about it than the database.
    pub(crate) fn check_month_completion(&self, month: &str) -> ApiResult<()> {
        let end_s = parse_month(month).map_err(ApiError::invalid)?.end;
        if end_s <= self.now_s
            && let Some(id) = self.list_unconfirmed_earners(end_s)?.first()
        {
            return Err(ApiError::Invalid(format!(
                "the statement of {month} may be incomplete, because a restore may have lost changes of the \
                 co-producers of {id}: run the storefront until the routers' leader has answered"
            )));
        }
        let sql = "SELECT id FROM held_payments
            WHERE NOT is_refunded AND NOT is_test AND refund_reason IS NULL AND paid_at < ?1 AND ?1 <= ?2";
        if let Some(id) =
            self.query_rows(sql, (end_s, self.now_s), |row| row.get::<String>(0))?.first()
        {
            return Err(ApiError::Invalid(format!(
                "the statement of {month} may be incomplete, because the payment of order {id} is held: \
                 have its owner publish again what it is for, refund it, or wait 7 days"
            )));
        }
        match self
            .find_reconciliation_time()?
            .filter(|time_s| (time_s + 1..=self.now_s).contains(&end_s))
        {
            None => Ok(()),
            Some(time_s) => Err(ApiError::Invalid(format!(
                "the statement of {month} may be incomplete, because the orders were last compared \
                 with Stripe at {}: run the storefront with its live key, and see its /healthz",
                format_time(time_s)
            ))),
        }
    }

    /// Returns the earnings of one title or of all, in one month or in all, newest month first.
    pub(crate) fn list_earnings(
        &self,
        title_id: Option<TitleId>,
        month: Option<&str>,
    ) -> ApiResult<Vec<Earnings>> {
        let times_s =
            month.map_or(Ok(0..i64::MAX as u64), parse_month).map_err(ApiError::invalid)?;
        let condition = if title_id.is_some() { "title_id = ?1" } else { "?1 IS NULL" };
        let sql = format!(
            "SELECT title_id, time_s / 86400 * 86400 AS day_s, currency,
                coalesce((SELECT max(starts_at) FROM co_producer_changes AS changes
                    WHERE changes.title_id = entries.title_id AND starts_at <= paid_at), 0) AS period_s,
                count(*) FILTER (WHERE gross > 0) AS payment_count,
                CAST(sum(gross) AS BIGINT) AS gross, CAST(sum(refunded) AS BIGINT) AS refunded
            FROM (
                SELECT title_id, currency, paid_at, paid_at AS time_s, amount AS gross, 0 AS refunded
                FROM orders WHERE paid_at IS NOT NULL AND amount > 0 AND NOT is_test AND {condition}
                    AND (pass_id IS NULL OR parent_id IS NOT NULL)
                UNION ALL
                SELECT title_id, currency, paid_at, max(paid_at, refunds.created_at), 0, refunds.amount
                FROM orders JOIN refunds ON id = order_id
                WHERE paid_at IS NOT NULL AND NOT is_test AND {condition}
                UNION ALL
                SELECT title_id, currency, paid_at,
                    max(max(paid_at, failed_refunds.created_at), iif(sign < 0, failed_at, 0)),
                    0, sign * failed_refunds.amount
                FROM orders JOIN failed_refunds ON id = order_id, (SELECT 1 AS sign UNION SELECT -1) AS signs
                WHERE paid_at IS NOT NULL AND NOT is_test AND {condition}
            ) AS entries WHERE time_s >= ?2 AND time_s < ?3 GROUP BY day_s, title_id, currency, period_s"
        );
        let mut months = BTreeMap::<_, BTreeMap<u64, Totals>>::new();
        let parameters = (title_id.map(|id| id.to_string()), times_s.start, times_s.end);
        self.query_rows(&sql, parameters, |row| {
            let month = Reverse(format_month(row.get("day_s")?));
            let key = (month, parse_column(row, "title_id")?, row.get("currency")?);
            months.entry(key).or_default().entry(row.get("period_s")?).or_default().add_totals(
                Totals {
                    payment_count: row.get("payment_count")?,
                    gross: row.get("gross")?,
                    refunded: row.get("refunded")?,
                },
            );
            Ok(())
        })?;
        let earnings = months.into_iter().map(|((Reverse(month), title_id, currency), periods)| {
            let mut totals = Totals::default();
            periods.values().for_each(|period| totals.add_totals(*period));
            Earnings { title_id, month, currency, totals, periods }
        });
        Ok(earnings.collect())
    }

    /// Returns the part of the owner and of each co-producer with a share. A refund is divided like its payment.
    pub(crate) fn divide_earnings(
        &self,
        earnings: &Earnings,
    ) -> ApiResult<BTreeMap<PublicKey, Totals>> {
        let owner = self.get_title_owner(earnings.title_id)?;
        let changes = match earnings.periods.last_key_value() {
            Some((1.., _)) => self.list_co_producer_changes(earnings.title_id)?,
            _ => Vec::new(),
        };
        let mut parts = BTreeMap::<_, Totals>::new();
        for (period_s, totals) in &earnings.periods {
            let count = changes.partition_point(|change| change.starts_at <= *period_s);
            let shares = select_co_producers(&changes[..count]).into_iter().filter_map(|change| {
                Some((change.member, u64::from(change.share.filter(|share| share.0 > 0)?.0)))
            });
            let (mut members, mut weights): (Vec<_>, Vec<_>) = shares.unzip();
            members.push(owner);
            weights.push(u64::from(Share::WHOLE.0).saturating_sub(weights.iter().sum()));
            for (member, part) in
                members.into_iter().zip(totals.divide_totals(&earnings.currency, &weights))
            {
                parts.entry(member).or_default().add_totals(part);
            }
        }
        Ok(parts)
    }
}
