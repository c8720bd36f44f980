//! Adds an archive to the sources of the seeks that it shortens most, within a share of its uplink.
//!
//! Each router queues the seeks that it has given to an archive against its part of that share. The
//! queue is the archive's price (journal/push-cost-model.md).

use std::time::Duration;

use blindcast_format::{PackSerial, PeerId};
use blindcast_protocol::{Timestamp, signal::Source};
use rustc_hash::FxHashMap;

use crate::context::Context;

/// Share of an archive's uplink for these seeks. Repair and the packs that no tab has get the remainder.
const UPLINK_SHARE: f64 = 0.7;

/// Seconds that an idle archive must save, because it may pay for a request to its bucket.
const REQUEST_PRICE_S: f64 = 0.025;

#[derive(Default)]
pub(crate) struct ArchiveBudget {
    busy_until: FxHashMap<PeerId, Timestamp>,
}

impl ArchiveBudget {
    /// Makes the archive with the shortest queue a regular source among `holders`, if that saves a
    /// seek of `byte_count` bytes more than its price. Returns that archive.
    pub(crate) fn add_archive(
        &self,
        context: &Context,
        serial: PackSerial,
        holders: &mut [Source],
        byte_count: u64,
    ) -> Option<Source> {
        let regular = holders.iter().filter(|holder| !holder.is_fallback && holder.is_direct);
        let bytes_per_s: u64 = regular.map(Source::get_payload_bytes_per_s).sum();
        let get_backlog = |archive: &Source| {
            self.busy_until.get(&archive.get_id()).map_or(Duration::ZERO, |end| *end - context.now)
        };
        let archive = (holders.iter_mut())
            .filter(|holder| holder.is_fallback)
            .filter(|holder| context.directory.is_intact_archive(holder.get_id(), serial))
            .min_by_key(|archive| get_backlog(archive))?;
        let backlog = get_backlog(archive).div_f64(count_routers(context));
        archive.is_fallback =
            !is_worth_price(byte_count, bytes_per_s, archive.get_payload_bytes_per_s(), backlog);
        (!archive.is_fallback).then_some(*archive)
    }

    pub(crate) fn record_seek(&mut self, context: &Context, archive: &Source, byte_count: u64) {
        let bytes_per_s =
            UPLINK_SHARE * archive.get_payload_bytes_per_s() as f64 / count_routers(context);
        self.busy_until.retain(|_, end| *end > context.now);
        *self.busy_until.entry(archive.get_id()).or_insert(context.now) +=
            Duration::from_secs_f64(byte_count as f64 / bytes_per_s);
    }
}

fn count_routers(context: &Context) -> f64 {
    context.network.routers.list_live_routers().count().max(1) as f64
}

/// Returns whether an archive with `backlog` saves a seek of `byte_count` bytes more than its price.
fn is_worth_price(
    byte_count: u64,
    holder_bytes_per_s: u64,
    archive_bytes_per_s: u64,
    backlog: Duration,
) -> bool {
    let [current_s, joint_s] = [0, archive_bytes_per_s]
        .map(|added| byte_count as f64 / (holder_bytes_per_s + added) as f64);
    current_s - joint_s > REQUEST_PRICE_S + backlog.as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn archive_joins_moderate_holders_unless_it_has_a_backlog() {
        let is_joined = |holder_mbit_s: u64, backlog_ms| {
            let backlog = Duration::from_millis(backlog_ms);
            is_worth_price(1_000_000, holder_mbit_s * 125_000, 250 * 125_000, backlog)
        };
        assert!(is_joined(60, 0));
        assert!(!is_joined(60, 200) && !is_joined(300, 0));
    }
}
