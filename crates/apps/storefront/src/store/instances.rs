//! What the instances of one database know about each other.

use super::transaction::Store;
use crate::{cluster::MIN_OUTAGE_DURATION, error::ApiResult};

/// Random for each process.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct InstanceId(i64);

impl InstanceId {
    pub(crate) fn generate() -> Self {
        Self(rand::random())
    }
}

impl Store<'_> {
    /// Records that `instance` serves rentals. The routers' leader last answered it at `confirmed_s`.
    pub(crate) fn record_service(&self, instance: InstanceId, confirmed_s: u64) -> ApiResult<()> {
        let sql = "INSERT INTO instances VALUES (?1, ?2, ?3)
            ON CONFLICT (id) DO UPDATE SET served_at = ?2, confirmed_at = ?3";
        self.execute(sql, (instance.0, self.now_s, confirmed_s)).map(drop)
    }

    /// Returns the latest time at which another instance had an answer from any router, or 0.
    pub(crate) fn get_other_service_time(&self, instance: InstanceId) -> ApiResult<u64> {
        let sql =
            "SELECT coalesce(max(served_at), 0) FROM instances WHERE id != ? AND served_at <= ?";
        self.query_value(sql, (instance.0, self.now_s))
    }

    /// Records that no router has answered `instance` since `start_s`. Rentals lose nothing while
    /// another instance serves them.
    pub(crate) fn start_instance_outage(
        &self,
        instance: InstanceId,
        start_s: u64,
    ) -> ApiResult<()> {
        let other_s = self.get_other_service_time(instance)?;
        if other_s > start_s && self.now_s < other_s + MIN_OUTAGE_DURATION.as_secs() {
            return Ok(());
        }
        self.start_outage(start_s.max(other_s))
    }

    /// Returns the latest time at which another instance had an answer from the leader, or 0.
    pub(crate) fn get_other_confirmation_time(&self, instance: InstanceId) -> ApiResult<u64> {
        let sql = "SELECT coalesce(max(confirmed_at), 0) FROM instances WHERE id != ? AND confirmed_at <= ?";
        self.query_value(sql, (instance.0, self.now_s))
    }

    /// Takes or renews the lease `name`. Returns false if another instance has done so within
    /// `duration_s`. A step of the clock in either direction ends a lease.
    pub(crate) fn acquire_lease(
        &self,
        name: &str,
        holder: InstanceId,
        duration_s: u64,
    ) -> ApiResult<bool> {
        let sql = "INSERT INTO leases VALUES (?1, ?2, ?3) ON CONFLICT (name)
            DO UPDATE SET holder = ?2, renewed_at = ?3
            WHERE leases.holder = ?2 OR abs(leases.renewed_at - ?3) >= ?4";
        Ok(self.execute(sql, (name, holder.0, self.now_s, duration_s))? > 0)
    }

    /// Replaces the instance's token by `token`, which no earlier copy of the database can have.
    pub(crate) fn store_token(&self, instance: InstanceId, token: i64) -> ApiResult<()> {
        let sql = "INSERT INTO leases VALUES (?1, ?2, ?3)
            ON CONFLICT (name) DO UPDATE SET holder = ?2, renewed_at = ?3";
        self.execute(sql, (format!("token {}", instance.0), token, self.now_s)).map(drop)
    }

    pub(crate) fn has_token(&self, token: i64) -> ApiResult<bool> {
        self.query_value("SELECT count(*) > 0 FROM leases WHERE holder = ?", [token])
    }

    /// Deletes those of the instances that have stopped.
    pub(crate) fn prune_tokens(&self) -> ApiResult<()> {
        let sql = "DELETE FROM leases WHERE name LIKE 'token %' AND renewed_at < ?";
        self.execute(sql, [self.now_s.saturating_sub(86_400)]).map(drop)
    }

    pub(crate) fn release_lease(&self, name: &str, holder: InstanceId) -> ApiResult<()> {
        self.execute("DELETE FROM leases WHERE name = ? AND holder = ?", (name, holder.0)).map(drop)
    }
}
