//! Totals of what players have reported. No row names a viewer (journal/audience.md).

use std::collections::BTreeMap;

use blindcast_format::{PublicKey, TitleId};
use blindcast_listing::{Audience, PART_COUNT};

use super::{transaction::Store, values::parse_column};
use crate::{clock::format_time, error::ApiResult};

const DAY_S: u64 = 86_400;

/// The values of `audience_counts.counter`. Lower ones are the indices of parts, and higher ones
/// the Unix times of days.
const COMPLETION_COUNTER: u64 = PART_COUNT as u64;

/// Additions to the totals, by title, ticket ID and counter. The rentals' ticket ID is empty.
#[derive(Clone, Default)]
pub(crate) struct AudienceCounts(BTreeMap<(TitleId, String, u64), u64>);

/// What a player has not reported before.
#[derive(Clone, Copy, serde::Deserialize)]
pub(crate) struct Progress {
    is_start: bool,
    is_completion: bool,
    /// Has the bit `1 << N` for the part with index N.
    parts: u32,
}

impl AudienceCounts {
    pub(crate) fn add_progress(
        &mut self,
        title_id: TitleId,
        ticket_id: &str,
        progress: Progress,
        now_s: u64,
    ) {
        let parts = (0..PART_COUNT as u64).filter(|index| progress.parts >> index & 1 == 1);
        let day_s = progress.is_start.then_some((now_s / DAY_S * DAY_S).max(DAY_S));
        for counter in
            parts.chain(progress.is_completion.then_some(COMPLETION_COUNTER)).chain(day_s)
        {
            *self.0.entry((title_id, ticket_id.into(), counter)).or_default() += 1;
        }
    }

    pub(crate) fn add_counts(&mut self, other: Self) {
        other.0.into_iter().for_each(|(key, count)| *self.0.entry(key).or_default() += count);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Store<'_> {
    pub(crate) fn add_audience_counts(&self, counts: &AudienceCounts) -> ApiResult<()> {
        counts.0.iter().try_for_each(|((title_id, ticket_id, counter), count)| {
            let sql = "INSERT INTO audience_counts VALUES (?1, ?2, ?3, ?4)
                ON CONFLICT (title_id, ticket_id, counter) DO UPDATE SET total = audience_counts.total + ?4";
            self.execute(sql, (title_id.to_string(), ticket_id, counter, count)).map(drop)
        })
    }

    /// Returns the owner of a title that is published, or of which the routers have accepted a screener.
    pub(crate) fn find_audience_owner(&self, title_id: TitleId) -> ApiResult<Option<PublicKey>> {
        if self.find_title(title_id)?.is_some() {
            return self.get_title_owner(title_id).map(Some);
        }
        let sql = "SELECT owner FROM screened_titles WHERE id = ?";
        Ok(self.query_rows(sql, [title_id.to_string()], |row| parse_column(row, "owner"))?.pop())
    }

    pub(crate) fn add_screened_title(&self, title_id: TitleId, owner: PublicKey) -> ApiResult<()> {
        let sql = "INSERT INTO screened_titles VALUES (?, ?) ON CONFLICT DO NOTHING";
        self.execute(sql, (title_id.to_string(), owner.to_string())).map(drop)
    }

    /// Returns the audiences that have any count, the rentals first.
    pub(crate) fn list_audiences(&self, title_id: TitleId) -> ApiResult<Vec<Audience>> {
        let mut audiences = BTreeMap::<String, Audience>::new();
        let sql = "SELECT ticket_id, counter, total FROM audience_counts WHERE title_id = ?";
        self.query_rows(sql, [title_id.to_string()], |row| {
            let (audience, total) = (audiences.entry(row.get(0)?).or_default(), row.get(2)?);
            match row.get(1)? {
                index @ ..COMPLETION_COUNTER => audience.part_counts[index as usize] = total,
                COMPLETION_COUNTER => audience.completion_count = total,
                day_s => {
                    audience.play_count += total;
                    audience.daily_play_counts.insert(format_time(day_s)[..10].into(), total);
                }
            }
            Ok(())
        })?;
        let add_id = |(id, audience): (String, _)| Audience {
            ticket_id: Some(id).filter(|id| !id.is_empty()),
            ..audience
        };
        Ok(audiences.into_iter().map(add_id).collect())
    }
}
