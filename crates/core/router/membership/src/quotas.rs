//! Rate limits that all sessions of one client network share.
//!
//! Identities are free, so a limit per session bounds nothing. These limits protect what the
//! driver's fair scheduling does not: the access links of tabs, the caches and the router's uplink
//! (journal/abusive-clients.md).

use std::{net::IpAddr, time::Duration};

use blindcast_format::PeerId;
use blindcast_protocol::{
    ConnectionId, Timestamp,
    session::{get_client_network, is_local_network},
};
use blindcast_transfer::{RelayBucket, SeekBucket, TokenBucket};
use rustc_hash::FxHashMap;

use crate::{sessions::MAX_SESSION_COUNT, state::Network};

const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

/// Requests to open, locate or report. A playing viewer sends about one per second.
pub(crate) const LOCATES_PER_S: f64 = 500.0;

/// Such requests at once.
const LOCATE_BURST: f64 = 2000.0;

/// Offers and answers to one addressee. A seek sends at most four offers to a holder.
const SIGNALS_PER_S: f64 = 50.0;

/// Such messages at once.
const SIGNAL_BURST: f64 = 200.0;

/// Reads while the relay's table of fetches is half full. One network cannot fill the other half
/// before its fetches time out.
const CONTENDED_READS_PER_S: f64 = 50.0;

/// Such reads at once.
const CONTENDED_READ_BURST: f64 = 500.0;

/// Addressees share this many token buckets, so that a network's state has a fixed size.
const ADDRESSEE_BUCKET_COUNT: usize = 32;

#[derive(Default)]
struct Quota {
    locates: TokenBucket,
    signals: [TokenBucket; ADDRESSEE_BUCKET_COUNT],
    seek_bytes: SeekBucket,
    relay_bytes: RelayBucket,
    contended_reads: TokenBucket,
}

impl Quota {
    fn try_spend_locate(&mut self, now: Timestamp) -> bool {
        self.locates.try_spend(now, 1.0, LOCATES_PER_S, LOCATE_BURST)
    }
}

/// A quota outlives its sessions until it is full again, so that reconnecting gains nothing.
#[derive(Default)]
pub(crate) struct Quotas {
    by_network: FxHashMap<IpAddr, Box<Quota>>,
    sweep_at: Timestamp,
}

impl Quotas {
    pub(crate) fn remove_unused(&mut self, now: Timestamp) {
        if now < self.sweep_at {
            return;
        }
        self.sweep_at = now + SWEEP_INTERVAL;
        self.by_network.retain(|_, quota| {
            let Quota { locates, signals, seek_bytes, relay_bytes, contended_reads } = &**quota;
            let mut buckets =
                signals.iter().chain([locates, &seek_bytes.0, &relay_bytes.0, contended_reads]);
            !buckets.all(|bucket| bucket.is_full(now))
        });
    }
}

impl Network {
    pub fn get_uplink_bytes_per_s(&self) -> u64 {
        self.config.get_uplink_bytes_per_s()
    }

    /// Returns true also if `connection` has no quota, as another router's has none.
    fn spend_quota(
        &mut self,
        connection: ConnectionId,
        try_spend: impl FnOnce(&mut Quota) -> bool,
    ) -> bool {
        let remote_ip = self.get_session(connection).map(|session| session.remote_ip);
        remote_ip.is_none_or(|remote_ip| self.spend_address_quota(remote_ip, try_spend))
    }

    fn spend_address_quota(
        &mut self,
        remote_ip: IpAddr,
        try_spend: impl FnOnce(&mut Quota) -> bool,
    ) -> bool {
        let network = get_client_network(remote_ip);
        !self.config.has_address_limits
            || is_local_network(network)
            || try_spend(self.quotas.by_network.entry(network).or_default())
    }

    pub(crate) fn admit_locate(&mut self, now: Timestamp, connection: ConnectionId) -> bool {
        self.spend_quota(connection, |quota| quota.try_spend_locate(now))
    }

    /// Returns whether to answer a request from `remote_ip` that precedes its session.
    pub fn admit_early_open(&mut self, now: Timestamp, remote_ip: IpAddr) -> bool {
        self.cluster.is_some()
            && self.routers.get_catalog_freshness().describe_refusal().is_none()
            && self.peer_connections.len() < MAX_SESSION_COUNT
            && self.spend_address_quota(remote_ip, |quota| quota.try_spend_locate(now))
    }

    pub fn admit_signal(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        addressee: PeerId,
    ) -> bool {
        let bucket = usize::from(addressee.0[0]) % ADDRESSEE_BUCKET_COUNT;
        self.spend_quota(connection, |quota| {
            quota.signals[bucket].try_spend(now, 1.0, SIGNALS_PER_S, SIGNAL_BURST)
        })
    }

    pub fn admit_relay(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        byte_count: f64,
        is_contended: bool,
    ) -> bool {
        let uplink_bytes_per_s = self.get_uplink_bytes_per_s();
        self.spend_quota(connection, |quota| {
            (!is_contended
                || quota.contended_reads.try_spend(
                    now,
                    1.0,
                    CONTENDED_READS_PER_S,
                    CONTENDED_READ_BURST,
                ))
                && quota.relay_bytes.try_spend(now, byte_count, uplink_bytes_per_s)
        })
    }

    /// Returns whether an admitted read may keep seek priority.
    pub fn admit_seek(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        byte_count: f64,
    ) -> bool {
        let uplink_bytes_per_s = self.get_uplink_bytes_per_s();
        self.spend_quota(connection, |quota| {
            quota.seek_bytes.try_spend(now, byte_count, uplink_bytes_per_s)
        })
    }
}
