//! What a tab offers while its store is full, fails writes or is unavailable as a whole.

use std::time::Duration;

use blindcast_protocol::Timestamp;

use crate::{Tab, WriteError};

/// No pack is accepted for this long after a failed write. The delay doubles with each failure.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Maximum retry delay of an archive. It is short because uploads wait for an archive.
const MAX_ARCHIVE_RETRY_DELAY: Duration = Duration::from_secs(30);

/// Maximum retry delay of a tab. It is long because each retry downloads several packs.
const MAX_TAB_RETRY_DELAY: Duration = Duration::from_secs(1800);

/// A failure that has not recurred this long after its retry time is forgotten.
const FAILURE_LIFETIME: Duration = Duration::from_secs(60);

/// Free space is rounded down to this, so that small changes are not reported.
const FREE_SPACE_UNIT: u64 = 1 << 20;

/// Bytes that a tab with a full store still offers, since only a write shows that it has room again.
const MIN_PROBE_LENGTH: u64 = 16 << 20;

#[derive(Default)]
pub(crate) struct StoreHealth {
    unavailable_cause: Option<String>,
    /// Pack bytes that fit on the volume, including the stored ones, if that is known.
    capacity_bytes: Option<u64>,
    is_read_only: bool,
    write_failure: Option<WriteFailure>,
    overflow: Option<Overflow>,
}

/// The last write that a tab's store had no room for. A browser reveals its capacity only this way.
#[derive(Clone, Copy)]
struct Overflow {
    /// The stored bytes and the pack together, which exceed the capacity.
    required_bytes: u64,
    pack_length: u64,
}

struct WriteFailure {
    error: WriteError,
    delay: Duration,
    /// The retry time while `is_suspended`, and then the time at which the failure is forgotten.
    deadline: Timestamp,
    is_suspended: bool,
}

impl StoreHealth {
    pub(crate) fn is_available(&self) -> bool {
        self.unavailable_cause.is_none()
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        self.write_failure.as_ref().map(|failure| failure.deadline)
    }

    pub(crate) fn accepts_writes(&self) -> bool {
        !self.is_read_only && !self.is_suspended()
    }

    fn is_suspended(&self) -> bool {
        self.write_failure.as_ref().is_some_and(|failure| failure.is_suspended)
    }
}

impl Tab {
    /// Reports a periodic check of the store: its free bytes, or why it is unavailable. While it
    /// is unavailable, none of its packs counts.
    pub fn set_store_status(&mut self, now: Timestamp, status: Result<u64, String>) {
        let (was_serving, offered_bytes) = (self.is_serving(), self.get_offered_bytes());
        if let Ok(free_bytes) = status {
            // One percent covers the hash trees and the file system's metadata.
            let usable_bytes = (free_bytes - free_bytes / 100) / FREE_SPACE_UNIT * FREE_SPACE_UNIT;
            let capacity_bytes = usable_bytes.saturating_add(self.inventory.get_stored_bytes());
            self.store_health.capacity_bytes = Some(capacity_bytes);
            // A measurement that explains the overflow also shows when there is room again.
            self.store_health.overflow.take_if(|overflow| capacity_bytes < overflow.required_bytes);
        }
        self.store_health.unavailable_cause = status.err();
        if was_serving != self.is_serving() {
            self.apply_serving_state(now);
        } else if offered_bytes != self.get_offered_bytes() {
            self.report_status();
        }
    }

    /// Reports whether the store's volume is read-only, so that no eviction can make space on it.
    pub fn set_store_read_only(&mut self, is_read_only: bool) {
        if std::mem::replace(&mut self.store_health.is_read_only, is_read_only) != is_read_only {
            self.report_status();
        }
    }

    /// Returns why the store is unavailable or accepts no pack although the quota has room.
    pub fn describe_store_fault(&self) -> Option<String> {
        let StoreHealth { unavailable_cause, capacity_bytes, write_failure, .. } =
            &self.store_health;
        let stored_bytes = self.inventory.get_stored_bytes();
        let mean_length = stored_bytes / (self.inventory.get_pack_count() as u64).max(1);
        let is_exhausted = |limit: u64| limit <= stored_bytes + 2 * mean_length;
        let quota_bytes = self.limits.quota_bytes;
        if let Some(cause) = unavailable_cause {
            Some(format!("the store is unavailable: {cause}"))
        } else if let Some(failure) = write_failure {
            Some(failure.error.to_string())
        } else if capacity_bytes.is_some_and(|bytes| bytes < quota_bytes && is_exhausted(bytes)) {
            Some(WriteError::Full.to_string())
        } else {
            (self.archive.is_some() && is_exhausted(quota_bytes))
                .then(|| format!("the archive has reached its quota of {quota_bytes} bytes"))
        }
    }

    /// Returns the quota, or less if the volume is too small for it.
    pub(crate) fn get_usable_quota(&self) -> u64 {
        match &self.store_health.write_failure {
            Some(WriteFailure { error: WriteError::Full, .. }) => {
                self.limits.quota_bytes.min(self.inventory.get_stored_bytes())
            }
            _ => self.estimate_capacity(),
        }
    }

    /// Returns the pack bytes that fit, at most, in the quota and in the store.
    pub(crate) fn estimate_capacity(&self) -> u64 {
        let StoreHealth { capacity_bytes, overflow, .. } = &self.store_health;
        let stored_bytes = self.inventory.get_stored_bytes();
        let overflow_bytes = overflow.map(|overflow| overflow.required_bytes.max(stored_bytes));
        [*capacity_bytes, overflow_bytes]
            .into_iter()
            .flatten()
            .fold(self.limits.quota_bytes, u64::min)
    }

    /// Returns the bytes of further packs that the tab accepts now.
    pub(crate) fn get_offered_bytes(&self) -> u64 {
        if self.store_health.is_suspended() {
            return 0;
        }
        let StoreHealth { capacity_bytes, overflow, .. } = &self.store_health;
        let stored_bytes = self.inventory.get_stored_bytes();
        let probe_bytes = overflow.map(|Overflow { required_bytes, pack_length }| {
            required_bytes.max(stored_bytes + pack_length.max(MIN_PROBE_LENGTH))
        });
        ([*capacity_bytes, probe_bytes]
            .into_iter()
            .flatten()
            .fold(self.limits.quota_bytes, u64::min))
        .saturating_sub(stored_bytes)
        .min(self.get_copy_volume().unwrap_or(u64::MAX))
    }

    /// Call it before the written pack is added to the inventory.
    pub(crate) fn record_write_result(
        &mut self,
        now: Timestamp,
        pack_length: u32,
        result: &Result<(), WriteError>,
    ) {
        // Writes that were in progress together count as one attempt.
        if self.store_health.is_suspended() || matches!(result, Err(WriteError::Invalid(_))) {
            return;
        }
        let pack_length = u64::from(pack_length);
        let required_bytes = self.inventory.get_stored_bytes() + pack_length;
        let previous = self.store_health.write_failure.take();
        let Err(error) = result.clone() else {
            let has_more_room = |overflow: &mut Overflow| overflow.required_bytes <= required_bytes;
            if self.store_health.overflow.take_if(has_more_room).is_some() {
                self.report_status();
            }
            return;
        };
        // An archive's space is not part of the cluster's headroom.
        if matches!(error, WriteError::Full) && self.archive.is_none() && pack_length > 0 {
            self.store_health.overflow = Some(Overflow { required_bytes, pack_length });
        }
        let max_delay =
            if self.archive.is_some() { MAX_ARCHIVE_RETRY_DELAY } else { MAX_TAB_RETRY_DELAY };
        let delay = previous.map_or(MIN_RETRY_DELAY, |failure| max_delay.min(2 * failure.delay));
        self.store_health.write_failure =
            Some(WriteFailure { error, delay, deadline: now + delay, is_suspended: true });
        self.report_status();
    }

    pub(crate) fn expire_write_failure(&mut self, now: Timestamp) {
        let slot = &mut self.store_health.write_failure;
        if let Some(failure) = slot.take_if(|failure| failure.deadline <= now)
            && failure.is_suspended
        {
            let deadline = now + FAILURE_LIFETIME;
            *slot = Some(WriteFailure { deadline, is_suspended: false, ..failure });
            self.report_status();
        }
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::SigningKey;

    use super::*;
    use crate::TabConfig;

    const QUOTA_BYTES: u64 = 5_000_000_000;
    const PACK_LENGTH: u32 = 1 << 20;

    /// Returns a tab whose write of `PACK_LENGTH` bytes failed an hour before the returned time.
    fn create_full_tab() -> (Tab, Timestamp) {
        let start = Timestamp::default();
        let identity = SigningKey::from_seed(&[1; 32]);
        let mut tab = Tab::new(TabConfig::new(Vec::new(), identity, 1, QUOTA_BYTES), start);
        tab.record_write_result(start, PACK_LENGTH, &Err(WriteError::Full));
        while let Some(deadline) = tab.store_health.poll_timeout() {
            tab.expire_write_failure(deadline);
        }
        (tab, start + Duration::from_secs(3600))
    }

    #[test]
    fn reports_a_full_store_until_a_write_proves_more_room() {
        let (mut tab, now) = create_full_tab();
        tab.set_store_status(now, Ok(u64::MAX));
        tab.record_write_result(now, PACK_LENGTH / 2, &Ok(()));
        assert_eq!(tab.get_status().quota_bytes, u64::from(PACK_LENGTH));
        assert_eq!(tab.get_status().capacity.free_bytes, MIN_PROBE_LENGTH);
        tab.record_write_result(now, PACK_LENGTH, &Ok(()));
        assert_eq!(tab.get_status().quota_bytes, QUOTA_BYTES);
        assert_eq!(tab.get_status().capacity.free_bytes, QUOTA_BYTES);
    }

    #[test]
    fn reports_the_measured_capacity_of_a_volume_that_was_full() {
        let (mut tab, now) = create_full_tab();
        tab.set_store_status(now, Ok(0));
        assert_eq!(tab.get_status().quota_bytes, 0);
        tab.set_store_status(now, Ok(100 << 20));
        assert_eq!(tab.get_status().quota_bytes, 99 << 20);
    }
}
