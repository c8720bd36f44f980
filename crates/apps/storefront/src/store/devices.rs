//! The limit of devices on which a viewer plays one title at once. A device is a token (journal/territories-and-devices.md).

use blindcast_format::TitleId;

use super::{transaction::Store, viewers::ViewerId};
use crate::error::{ApiResult, Conflict};

/// Three of a player's renewals.
pub(super) const DEVICE_LEASE_S: u64 = 180;

impl Store<'_> {
    pub(super) fn count_aliases(&self, device: ViewerId) -> ApiResult<u64> {
        let sql = "SELECT count(*) FROM viewer_aliases WHERE target = ?";
        self.query_value(sql, [self.resolve_viewer(device)?.0])
    }

    /// Returns false for a viewer who cannot exceed the limit, and so causes no write.
    pub(crate) fn needs_device_lease(
        &self,
        device: ViewerId,
        title_id: TitleId,
    ) -> ApiResult<bool> {
        // Anyone can claim a free offer for each device.
        let rentals = self.list_active_rentals(device, title_id)?;
        if rentals.iter().all(|rental| rental.source == "free" || !rental.has_device_limit) {
            return Ok(false);
        }
        let alias_count = self.count_aliases(device)?;
        Ok(alias_count >= self.get_title(title_id)?.listing.details.get_device_limit())
    }

    /// Takes or renews the lease of `device`, unless the viewer's other devices have all.
    pub(crate) fn acquire_device_lease(
        &self,
        device: ViewerId,
        title_id: TitleId,
    ) -> ApiResult<()> {
        if !self.needs_device_lease(device, title_id)? {
            return Ok(());
        }
        // A step of the clock in either direction ends a lease.
        let sql = "SELECT count(*) FROM device_leases WHERE title_id = ?1 AND device != ?2
            AND device IN (SELECT viewer FROM viewer_aliases WHERE target = ?3 UNION ALL SELECT ?3)
            AND abs(renewed_at - ?4) < ?5";
        let viewer = self.resolve_viewer(device)?;
        let parameters = (title_id.to_string(), device.0, viewer.0, self.now_s, DEVICE_LEASE_S);
        let other_count: u64 = self.query_value(sql, parameters)?;
        if other_count >= self.get_title(title_id)?.listing.details.get_device_limit() {
            return Err(Conflict::TooManyDevices.into());
        }
        let sql = "INSERT INTO device_leases VALUES (?1, ?2, ?3)
            ON CONFLICT (device, title_id) DO UPDATE SET renewed_at = ?3";
        self.execute(sql, (device.0, title_id.to_string(), self.now_s)).map(drop)
    }

    pub(crate) fn release_device_lease(
        &self,
        device: ViewerId,
        title_id: TitleId,
    ) -> ApiResult<()> {
        let sql = "DELETE FROM device_leases WHERE device = ? AND title_id = ?";
        self.execute(sql, (device.0, title_id.to_string())).map(drop)
    }

    pub(crate) fn prune_device_leases(&self) -> ApiResult<()> {
        let sql = "DELETE FROM device_leases WHERE abs(renewed_at - ?) >= ?";
        self.execute(sql, (self.now_s, DEVICE_LEASE_S)).map(drop)
    }
}
