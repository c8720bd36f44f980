//! The scenario file format. `docs/contributor/scenarios.md` describes each key.

mod network;
mod parse;
mod validate;

use blindcast_protocol::Timestamp;
pub use blindcast_router_core::ReplicationMode as Replication;
use serde::{Deserialize, Serialize};

pub use network::{NatShares, Network, RatioRange, Region};
pub use parse::{ScenarioArguments, ScenarioError};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    /// Length of the measured period, which starts once the catalog is saved.
    pub duration_s: f64,
    pub routers: Routers,
    pub edges: Option<Edges>,
    pub tabs: Tabs,
    #[serde(default)]
    pub network: Network,
    /// Empty if all hosts are in one region.
    #[serde(default)]
    pub regions: Vec<Region>,
    pub links: Vec<LinkClass>,
    pub catalog: Catalog,
    #[serde(default)]
    pub storage: Storage,
    #[serde(default)]
    pub loads: Vec<Load>,
    #[serde(default)]
    pub faults: Vec<Fault>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Routers {
    pub count: usize,
    pub uplink_mbit_s: f64,
    /// Round-trip time between two routers.
    #[serde(default)]
    pub rtt_ms: f64,
    /// Share of the answers to viewers that carry another segment's valid proof and location.
    #[serde(default)]
    pub wrong_proof_ratio: f64,
    /// Multiplies the CPU time that `sim` charges each router thread. With 0 it is free.
    #[serde(default = "get_default_cpu_factor")]
    pub cpu_factor: f64,
}

/// Edges are assigned to the regions in turn.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edges {
    pub count: usize,
    pub uplink_mbit_s: f64,
}

impl Scenario {
    pub fn get_edge_count(&self) -> usize {
        self.edges.map_or(0, |edges| edges.count)
    }
}

fn get_default_cpu_factor() -> f64 {
    1.0
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tabs {
    /// Mean online population.
    pub count: usize,
    pub quota_mib: f64,
    pub lifetime: Distribution,
    /// Gives every tab this link class, so that the shares apply only to viewers and uploaders.
    pub link_index: Option<usize>,
    #[serde(default)]
    pub silent_departure_ratio: f64,
    #[serde(default)]
    pub return_ratio: f64,
    pub return_delay: Option<Distribution>,
    #[serde(default)]
    pub corrupt_ratio: f64,
    #[serde(default)]
    pub stall_ratio: f64,
    #[serde(default)]
    pub discard_ratio: f64,
    /// Pairs of a time and the factor of the arrival rate, in order of time.
    #[serde(default)]
    pub arrival_curve: Vec<(f64, f64)>,
}

impl Tabs {
    pub fn get_quota_bytes(&self) -> u64 {
        convert_mib_to_bytes(self.quota_mib)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "distribution", rename_all = "snake_case", deny_unknown_fields)]
pub enum Distribution {
    Exponential { mean_s: f64 },
    Weibull { mean_s: f64, shape: f64 },
}

impl Distribution {
    pub fn get_mean_s(self) -> f64 {
        let (Self::Exponential { mean_s } | Self::Weibull { mean_s, .. }) = self;
        mean_s
    }

    /// Returns the Weibull shape, which is 1 for the exponential distribution.
    pub fn get_shape(self) -> f64 {
        match self {
            Self::Exponential { .. } => 1.0,
            Self::Weibull { shape, .. } => shape,
        }
    }
}

/// The access link of a share of the tabs, viewers and uploaders.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkClass {
    pub share: f64,
    pub uplink_mbit_s: f64,
    pub downlink_mbit_s: f64,
    /// To a router of the same region.
    pub rtt_ms: f64,
    #[serde(default)]
    pub loss_ratio: f64,
    /// Length of the drop-tail queue in each direction. Without it, that of a home gateway.
    pub queue_ms: Option<f64>,
    #[serde(default)]
    pub relay_only: bool,
    /// The limit that the volunteers of its tabs have set.
    pub download_limit_mbit_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Catalog {
    pub owner_count: usize,
    pub title_count: usize,
    pub title_duration_s: f64,
    pub segment_duration_s: f64,
    pub video_mbit_s: f64,
    /// Smaller video renditions, with the same segment times and size variation.
    #[serde(default)]
    pub rendition_mbit_s: Vec<f64>,
    #[serde(default)]
    pub video_size_cv: f64,
    pub audio_kbit_s: f64,
    #[serde(default)]
    pub subtitle_track_count: usize,
}

/// Departures from the product's storage defaults, for experiments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Storage {
    /// Target pack length. Without it, the cluster chooses.
    pub pack_mib: Option<f64>,
    pub parity: bool,
    /// Most data packs per stripe. Without it, the uploader chooses.
    pub stripe_data_count: Option<usize>,
    /// Parity packs per stripe. Without it, the uploader chooses.
    pub stripe_parity_count: Option<usize>,
    /// Runs archive nodes with this symmetric link rate.
    pub archive_mbit_s: Option<f64>,
    /// See [`Self::get_archive_count`].
    pub archive_count: Option<usize>,
    pub replication: Replication,
    pub relies_on_returns: bool,
}

impl Default for Storage {
    fn default() -> Self {
        Self {
            pack_mib: None,
            parity: true,
            stripe_data_count: None,
            stripe_parity_count: None,
            archive_mbit_s: None,
            archive_count: None,
            replication: Replication::default(),
            relies_on_returns: false,
        }
    }
}

impl Storage {
    pub fn get_archive_count(&self) -> usize {
        self.archive_mbit_s.map_or(0, |_| self.archive_count.unwrap_or(1))
    }

    pub fn get_pack_length(&self) -> Option<u32> {
        self.pack_mib.map(|mib| convert_mib_to_bytes(mib) as u32)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Load {
    Seek(SeekLoad),
    Premiere(PremiereLoad),
    Upload(UploadLoad),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeekLoad {
    #[serde(default)]
    pub start_s: f64,
    pub duration_s: f64,
    pub viewer_count: usize,
    pub seeks_per_s: f64,
    #[serde(default)]
    pub zipf_exponent: f64,
    #[serde(default)]
    pub play_s: f64,
    /// Each seek is made by a new viewer, which connects at the planned time.
    #[serde(default)]
    pub cold_start: bool,
    /// How far viewers read ahead of the playhead.
    pub buffer_s: Option<f64>,
    /// The seeks are evenly spaced instead of Poisson arrivals.
    #[serde(default)]
    pub periodic: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PremiereLoad {
    #[serde(default)]
    pub start_s: f64,
    pub window_s: f64,
    pub viewer_count: usize,
    #[serde(default)]
    pub play_s: f64,
    #[serde(default)]
    pub title_index: usize,
    #[serde(default)]
    pub position_ratio: f64,
    #[serde(default)]
    pub announced: bool,
    #[serde(default)]
    pub sharing_ratio: f64,
    /// Each seek is made by a new viewer, which connects at the planned time.
    #[serde(default)]
    pub cold_start: bool,
    /// How far viewers read ahead of the playhead.
    pub buffer_s: Option<f64>,
    /// The longest time for which a viewer has the title open before its seek.
    pub open_before_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UploadLoad {
    #[serde(default)]
    pub start_s: f64,
    pub title_count: usize,
    pub title_duration_s: f64,
    pub device_count: usize,
    #[serde(default)]
    pub abort_ratio: f64,
    #[serde(default)]
    pub changed_segment_ratio: f64,
    /// Each further device of a title starts this much later.
    #[serde(default)]
    pub stagger_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Fault {
    KillRouter(RouterFault),
    PauseRouter(RouterFault),
    SlowRouter(RouterFault),
    PartitionRouter(RouterFault),
    WipeRouter(RouterFault),
    LagCatalog(RouterFault),
    CutRouterLinks(RouterFault),
    CloseTabs(TabFault),
    PauseTabs(TabFault),
    DamageStores(DamageFault),
    SplitRouters(GroupFault),
    KillArchive(GroupFault),
    KillEdge(GroupFault),
    DestroyArchive(Destruction),
    FailReads(MachineFault),
    StepClocks(MachineFault),
    RevokeLink(Withdrawal),
    DeleteTitle(Withdrawal),
    UndeleteTitle(Undeletion),
}

/// A fault of `ratio` of the tabs and archive nodes, and for clocks also of the routers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MachineFault {
    pub at_s: f64,
    pub ratio: f64,
    /// How far ahead the wall clocks are set.
    #[serde(default)]
    pub offset_s: i32,
    /// Without it, the fault lasts until the end of the measured period.
    pub duration_s: Option<f64>,
}

/// An owner withdraws the access to an additional title, which one viewer keeps reading.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Withdrawal {
    pub at_s: f64,
}

/// Like the deletion of a [`Withdrawal`], which the owner undoes `duration_s` after its confirmation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Undeletion {
    pub at_s: f64,
    pub duration_s: f64,
}

/// A fault of `count` routers, edges or archive nodes that the scenario cannot choose.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupFault {
    pub at_s: f64,
    #[serde(default = "get_default_node_count")]
    pub count: usize,
    /// Without it, the fault lasts until the end of the measured period.
    pub duration_s: Option<f64>,
}

/// The permanent loss of `count` archive nodes and their stores.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Destruction {
    pub at_s: f64,
    #[serde(default = "get_default_node_count")]
    pub count: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RouterFault {
    pub at_s: f64,
    #[serde(default = "get_default_node_count")]
    pub count: usize,
    #[serde(default)]
    pub target: RouterTarget,
    /// Set if and only if `target` is `Region`.
    pub region_index: Option<usize>,
    /// The traffic that a partition drops.
    #[serde(default)]
    pub direction: Direction,
    /// Set if and only if the fault is `SlowRouter`.
    pub duty_cycle: Option<DutyCycle>,
    /// Without it, the fault lasts until the end of the measured period.
    pub duration_s: Option<f64>,
}

/// A process alternates between these two states, as on a machine whose hypervisor is overcommitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DutyCycle {
    pub run_ms: usize,
    pub stop_ms: usize,
}

impl DutyCycle {
    /// Returns whether the process is stopped at `now`, and when that changes.
    pub fn get_phase(self, now: Timestamp) -> (bool, Timestamp) {
        let [run_us, stop_us] = [self.run_ms, self.stop_ms].map(|time_ms| time_ms as u64 * 1000);
        let offset_us = now.0 % (run_us + stop_us);
        let is_stopped = offset_us >= run_us;
        (is_stopped, Timestamp(now.0 - offset_us + run_us + u64::from(is_stopped) * stop_us))
    }
}

fn get_default_node_count() -> usize {
    1
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RouterTarget {
    #[default]
    Random,
    /// The Raft leader, then random routers.
    Leader,
    /// Every router of the region `region_index`, whatever `count` is.
    Region,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    Inbound,
    Outbound,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TabFault {
    pub at_s: f64,
    #[serde(default)]
    pub ratio: f64,
    #[serde(default)]
    pub window_s: f64,
    #[serde(default)]
    pub suppress_arrivals_s: f64,
    /// Without it, closed tabs never reopen, and paused tabs resume when the measured period ends.
    pub duration_s: Option<f64>,
}

/// Makes one random block of every pack unreadable in the stores of `ratio` of all tabs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DamageFault {
    pub at_s: f64,
    #[serde(default)]
    pub ratio: f64,
    #[serde(default)]
    pub window_s: f64,
}

pub fn convert_mbit_s_to_bytes_per_s(mbit_s: f64) -> f64 {
    mbit_s * 1e6 / 8.0
}

fn convert_mib_to_bytes(mib: f64) -> u64 {
    (mib * 1024.0 * 1024.0) as u64
}
