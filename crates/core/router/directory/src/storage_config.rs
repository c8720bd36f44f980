//! The tunables of `storage`. All routers of a cluster should have the same values.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct StorageConfig {
    pub queue: QueueConfig,
    pub copy: CopyConfig,
    pub placement: PlacementConfig,
    pub reconstruction: ReconstructionConfig,
    pub space: SpaceConfig,
    pub tier: TierConfig,
    pub audit: AuditConfig,
    pub measurement: MeasurementConfig,
    pub failover: FailoverConfig,
}

/// How coordinators order and retry copies.
#[derive(Clone, Copy, Debug)]
pub struct QueueConfig {
    /// A task's first delay, which doubles with each retry.
    pub min_retry_delay: Duration,
    /// Limit of that delay after failures.
    pub max_retry_delay: Duration,
    /// The same if every source is damaged or on probation.
    pub max_fallback_delay: Duration,
    /// Limit after rejections, which transfer no byte.
    pub max_rejection_delay: Duration,
    /// Delay of an archived pack that finds no connectable tab while space is short.
    pub unconnectable_delay: Duration,
    /// Seconds in the queue that are worth one second less for copying a pack's last replica.
    pub wait_per_exposure: u32,
    /// Rejections after which a pack may be left with slow holders. Routers relay its copy only
    /// after several times as many, and much later if it is archived.
    pub selective_rejection_count: u8,
    /// Failed copies after which a replica in a holder's failure domain is better than none.
    pub selective_failure_count: u8,
    /// Time for which an offer or a receipt is valid unless it is repeated.
    pub offer_lifetime: Duration,
    /// Period at which a confirmation repeats its offers and failed requests.
    pub confirmation_interval: Duration,
    /// Duration of a shortage of tabs or sources after which a confirmation fails.
    pub shortage_timeout: Duration,
}

/// How gateways supervise copies.
#[derive(Clone, Copy, Debug)]
pub struct CopyConfig {
    /// Steps into which the first attempt of a copy is divided.
    pub lease_step_count: u64,
    /// Time for one step. Viewers may take all of an uplink for a while.
    pub lease_step_timeout: Duration,
    /// Consecutive failures of a tab's sources after which the tab is the likelier cause.
    pub max_source_failure_count: u8,
    /// Time for which a tab then gets no order.
    pub min_suspension: Duration,
    /// Consecutive failures that each double that time, or the steps of a pack's copy.
    pub max_backoff_exponent: u8,
    /// Concurrent copies to relay-only tabs, whose bytes use the router's egress.
    pub max_relayed_count: usize,
    /// A tab whose downlink needs longer for its copies gets one only if no faster tab takes it.
    pub max_backlog_duration: Duration,
    /// A tab that needs this many times longer than its sources loses an urgent copy or a decoding.
    pub max_slowdown_factor: u32,
    /// Tabs whose free slots are advertised. They suffice for one tick.
    pub advertised_tab_count: usize,
}

/// The cost of giving a replica to a tab. Each weighted term lies between 0 and about 1.
#[derive(Clone, Copy, Debug)]
pub struct PlacementConfig {
    /// Weight of the holders' uplinks summing to less than the target.
    pub shortfall_weight: f32,
    /// Weight of their summing to more.
    pub excess_weight: f32,
    /// Weight of a second holder with under half of the mean uplink.
    pub second_slow_holder_weight: f32,
    /// Weight of the tab's used quota, over its uplink relative to the mean.
    pub fill_weight: f32,
    /// Weight of the inverse of its free share, which keeps space for bursts on fast tabs too.
    pub headroom_weight: f32,
    /// Weight of its used copy slots.
    pub load_weight: f32,
    /// Weight of the kinds of NAT that reach no holder.
    pub unreached_weight: f32,
    /// Cost of the uplinks from which a faster tab is worth a short wait.
    pub slow_holders_cost: f32,
    /// The fastest tabs that offer this multiple of the used space define the target.
    pub target_space_factor: f32,
    /// Lower bound of their share of all space, so that a small catalog is not put on a few tabs.
    pub min_target_share: f32,
    /// Preference for a gateway that no holder uses, and again for one in no holder's region.
    pub distinct_gateway_factor: u64,
    /// Two gateways whose round trips differ by this much are in different regions.
    pub min_region_distance: Duration,
}

/// How many tabs help to decode lost packs.
#[derive(Clone, Copy, Debug)]
pub struct ReconstructionConfig {
    /// After a mass closure, more helpers would only starve ordinary repair.
    pub tabs_per_helper: usize,
    /// Rows of a stripe that justify a further helper, which opens a channel for every row.
    pub rows_per_helper: usize,
    /// Helpers of one stripe. A gateway with few tabs may also have this many.
    pub max_helper_count: usize,
    /// Failed attempts after which one tab decodes a stripe alone.
    pub max_shared_failure_count: u8,
    /// Time for which decoded parts wait for a tab with space.
    pub part_lifetime: Duration,
}

/// What happens when space is short.
#[derive(Clone, Copy, Debug)]
pub struct SpaceConfig {
    /// Share of the quotas that uploads leave free, because new tabs take minutes to fill.
    pub repair_reserve_percent: u64,
    /// Share of free space below which surplus replicas are deleted.
    pub low_space_percent: u64,
    /// Deletions that one coordinator starts per second.
    pub max_deletion_count: usize,
    /// Last replicas among them. The archives read each one whole.
    pub max_last_eviction_count: usize,
    /// Packs among which one second's evictions are chosen, whatever the size of the catalog.
    pub eviction_sample_count: usize,
    /// Time for which a last replica finds no space before unarchived third replicas are evicted.
    pub unarchived_eviction_delay: Duration,
    /// Time for which evicted space is kept for the unarchived packs that caused the eviction.
    pub reservation_duration: Duration,
    /// Replicas that move off a tab above its quota at a time.
    pub max_move_count: usize,
}

/// The division of viewers between tabs and archives. See `journal/archive-tier.md`.
#[derive(Clone, Copy, Debug)]
pub struct TierConfig {
    /// Long enough to remember the evening through the night.
    pub demand_half_life: Duration,
    /// Demand that every group of packs is assumed to have, so that a few requests evict nothing.
    pub prior_demand_bytes: f64,
    /// Share of the demand that is refilled with `ReplicationMode::Demand`. The tabs keep a little
    /// more, so the archives serve under a quarter.
    pub tab_demand_share: f64,
    /// Sum of the holders' uplinks below which viewers also play from archives.
    pub min_playback_kbit_s: u64,
    /// The same for a seek in a pack with three replicas, if the archive is faster. A segment of
    /// 1 MB takes 100 ms at this rate.
    pub min_seek_kbit_s: u64,
}

/// How gateways challenge their tabs.
#[derive(Clone, Copy, Debug)]
pub struct AuditConfig {
    /// One block at seek priority takes milliseconds; the rest allows for retransmissions.
    pub challenge_timeout: Duration,
    /// Time between unprompted challenges of a tab.
    pub mean_interval: Duration,
    /// Time between challenges that reports cause, and between failures that count separately.
    pub min_interval: Duration,
    /// Consecutive passes after which a failure is forgotten and new replicas are only sampled.
    pub clean_pass_count: u32,
    /// One in this many new replicas of such a tab is challenged.
    pub sampling_period: u32,
    /// Passes that end the probation of a tab with no failure.
    pub min_probation_pass_count: u32,
    /// Failures that each double a probation.
    pub max_backoff_exponent: u32,
    /// The shortest probation of a tab that failed, and has no pack to be challenged for.
    pub empty_probation_delay: Duration,
}

/// How gateways measure new tabs.
#[derive(Clone, Copy, Debug)]
pub struct MeasurementConfig {
    /// Bytes, which suffice for a slow uplink.
    pub first_burst_length: u32,
    /// The same for a tab with packs, whose seeks wait behind the padding.
    pub holder_burst_length: u32,
    /// Duration from which a burst is long enough.
    pub min_burst_duration: Duration,
    /// Such bursts per measurement.
    pub long_burst_count: u32,
    /// A burst is sized for this multiple of that duration, because earlier ones understate the rate.
    pub burst_margin_factor: f64,
    /// A tab that does not finish a burst in this time gets the rate of what it has sent.
    pub burst_timeout: Duration,
    /// Tabs that are measured at a time.
    pub max_concurrent_count: usize,
    /// Their share of the router's ingress.
    pub max_total_kbit_s: u32,
    /// A tab counts with this rate until its burst shows a lower one.
    pub assumed_kbit_s: u32,
    /// Longest time between updates of a tab's round-trip time.
    pub max_rtt_interval: Duration,
    /// Time for which a new tab that has not tested data channels gets no order.
    pub connectivity_test_timeout: Duration,
}

/// How long repair waits for tabs that change their gateway.
#[derive(Clone, Copy, Debug)]
pub struct FailoverConfig {
    /// Time in which the tabs of a failed gateway register elsewhere.
    pub grace_period: Duration,
    /// The same for a tab whose standby failed too. Repair also waits at most this long on a
    /// router that is isolated or keeps stalling.
    pub reconnection_grace_period: Duration,
    /// Time after a change of the cluster view in which a closed session is probably a failover.
    pub view_change_period: Duration,
    /// The same after a redirect. It exceeds the timeout of the tab's connection attempt.
    pub move_timeout: Duration,
    /// After a restart of all routers, repair waits until the counted replicas grow by less.
    pub min_growth_percent: u64,
    /// The time over which that growth is measured.
    pub growth_period: Duration,
    /// Limit of that wait.
    pub max_startup_wait: Duration,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            queue: QueueConfig {
                min_retry_delay: Duration::from_millis(50),
                max_retry_delay: Duration::from_secs(8),
                max_fallback_delay: Duration::from_secs(300),
                max_rejection_delay: Duration::from_millis(300),
                unconnectable_delay: Duration::from_secs(60),
                wait_per_exposure: 32,
                selective_rejection_count: 4,
                selective_failure_count: 3,
                offer_lifetime: Duration::from_secs(3),
                confirmation_interval: Duration::from_millis(500),
                shortage_timeout: Duration::from_secs(5),
            },
            copy: CopyConfig {
                lease_step_count: 8,
                lease_step_timeout: Duration::from_secs(60),
                max_source_failure_count: 3,
                min_suspension: Duration::from_millis(500),
                max_backoff_exponent: 6,
                max_relayed_count: 2,
                max_backlog_duration: Duration::from_secs(10),
                max_slowdown_factor: 4,
                advertised_tab_count: 256,
            },
            placement: PlacementConfig {
                shortfall_weight: 2.0,
                excess_weight: 1.0,
                second_slow_holder_weight: 1.0,
                fill_weight: 0.4,
                headroom_weight: 0.2,
                load_weight: 0.3,
                unreached_weight: 1.0,
                slow_holders_cost: 1.0,
                target_space_factor: 1.4,
                min_target_share: 0.6,
                distinct_gateway_factor: 64,
                min_region_distance: Duration::from_millis(30),
            },
            reconstruction: ReconstructionConfig {
                tabs_per_helper: 12,
                rows_per_helper: 12,
                max_helper_count: 8,
                max_shared_failure_count: 2,
                part_lifetime: Duration::from_secs(600),
            },
            space: SpaceConfig {
                repair_reserve_percent: 6,
                low_space_percent: 15,
                max_deletion_count: 512,
                max_last_eviction_count: 8,
                eviction_sample_count: 8192,
                unarchived_eviction_delay: Duration::from_secs(3),
                reservation_duration: Duration::from_secs(10),
                max_move_count: 16,
            },
            tier: TierConfig {
                demand_half_life: Duration::from_secs(6 * 3600),
                prior_demand_bytes: 30e6,
                tab_demand_share: 0.76,
                min_playback_kbit_s: 24_000,
                min_seek_kbit_s: 80_000,
            },
            audit: AuditConfig {
                challenge_timeout: Duration::from_secs(3),
                mean_interval: Duration::from_secs(60),
                min_interval: Duration::from_secs(1),
                clean_pass_count: 8,
                sampling_period: 8,
                min_probation_pass_count: 2,
                max_backoff_exponent: 8,
                empty_probation_delay: Duration::from_secs(10),
            },
            measurement: MeasurementConfig {
                first_burst_length: 256 << 10,
                holder_burst_length: 64 << 10,
                min_burst_duration: Duration::from_millis(120),
                long_burst_count: 2,
                burst_margin_factor: 1.5,
                burst_timeout: Duration::from_secs(8),
                max_concurrent_count: 128,
                max_total_kbit_s: 480_000,
                assumed_kbit_s: 40_000,
                max_rtt_interval: Duration::from_secs(360),
                connectivity_test_timeout: Duration::from_secs(8),
            },
            failover: FailoverConfig {
                grace_period: Duration::from_secs(5),
                reconnection_grace_period: Duration::from_secs(20),
                view_change_period: Duration::from_secs(2),
                move_timeout: Duration::from_secs(5),
                min_growth_percent: 1,
                growth_period: Duration::from_secs(4),
                max_startup_wait: Duration::from_secs(60),
            },
        }
    }
}
