//! Everything that happens in a run, drawn from the scenario's seed before the run starts.
//!
//! All times are offsets from the start of the measured period.

mod arrival_curve;
mod churn;
mod faults;
mod loads;

use std::time::Duration;

use blindcast_format::{PeerId, SegmentIndex, SigningKey, TrackIndex};
use blindcast_protocol::Timestamp;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use self::arrival_curve::ArrivalCurve;
use crate::{
    TitleContent,
    random::sample_index,
    scenario::{Direction, DutyCycle, Fault, RouterTarget, Scenario},
};

/// Time that repair and collection get after the measured period, with no churn and no fault.
pub const SETTLE_DURATION: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    pub duration: Duration,
    /// The titles that are saved before the measured period.
    pub catalog: Vec<TitleContent>,
    /// Every tab that ever runs. The first `initial_tab_count` run from before the catalog is saved.
    pub tabs: Vec<TabPlan>,
    pub initial_tab_count: usize,
    pub viewers: Vec<ViewerPlan>,
    pub devices: Vec<DevicePlan>,
    pub router_faults: Vec<RouterFaultPlan>,
    /// In order of time. None is later than `duration`.
    pub actions: Vec<(Duration, Action)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Machine {
    Router(usize),
    Archive(usize),
    Tab(usize),
}

/// Indices refer to the lists of [`Plan`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Starts a tab, with its earlier store if it ran before.
    StartTab {
        tab: usize,
    },
    /// A silent departure closes no socket. The tab may be paused.
    StopTab {
        tab: usize,
        is_silent: bool,
    },
    PauseTab {
        tab: usize,
    },
    ResumeTab {
        tab: usize,
    },
    /// Makes one block of each stored pack unreadable, whether or not the tab is running.
    DamageStore {
        tab: usize,
    },
    KillArchive {
        archive: usize,
    },
    /// Kills an archive node, if it is running, and erases its store.
    DestroyArchive {
        archive: usize,
    },
    /// Restarts an archive node on its store.
    StartArchive {
        archive: usize,
    },
    KillEdge {
        edge: usize,
    },
    StartEdge {
        edge: usize,
    },
    StartUpload {
        device: usize,
    },
    /// Kills the device, unless its upload has ended.
    AbortUpload {
        device: usize,
    },
    Announce {
        title: usize,
    },
    /// Deletes the title, or revokes its link.
    Withdraw {
        title: usize,
        is_deletion: bool,
        /// From the confirmation of the deletion to its undoing.
        undeletion_delay: Option<Duration>,
    },
    SetReadsFailing {
        machine: Machine,
        is_failing: bool,
    },
    SetClockOffset {
        machine: Machine,
        offset_s: i32,
    },
    StartRouterFault {
        fault: usize,
    },
    /// Restarts, resumes or reconnects the routers that the fault selected.
    EndRouterFault {
        fault: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TabPlan {
    /// Index into `Scenario::links`.
    pub link: usize,
    pub behavior: Behavior,
    pub seed: [u8; 32],
}

impl TabPlan {
    pub fn derive_peer_id(&self) -> PeerId {
        SigningKey::from_seed(&self.seed).get_public_key().to_peer_id()
    }
}

/// How a tab's store behaves. Dishonest tabs are honest until the measured period starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Behavior {
    Honest,
    /// Serves altered, truncated or swapped blocks.
    Corrupt,
    /// Never answers a read.
    Stall,
    /// Acknowledges a write, deletes the pack and keeps advertising it.
    Discard,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewerPlan {
    /// Index into `Plan::viewers`.
    pub viewer: usize,
    /// Index into `Scenario::loads`.
    pub load: usize,
    pub link: usize,
    pub is_sharing: bool,
    /// The site of each router, which a page has from the storefront.
    pub router_sites: Vec<u16>,
    pub seed: [u8; 32],
    /// The catalog title that the viewer has open.
    pub title: usize,
    /// Playback time after each seek.
    pub play_duration: Duration,
    /// The rendition against which the report measures quality. The player does not learn it.
    pub fitting_rendition: TrackIndex,
    /// The most that the viewer reads ahead of its playhead. With `None`, it reads only what it plays.
    pub buffer_duration: Option<Duration>,
    /// Time from connecting to the first seek. With `None`, it connects before the measured period.
    pub open_duration: Option<Duration>,
    /// See `Routers::wrong_proof_ratio`.
    pub wrong_proof_ratio: f64,
    /// In order of time. Never empty.
    pub seeks: Vec<(Duration, SegmentIndex)>,
}

impl ViewerPlan {
    /// Returns whether the viewer connects at its seek. It then starts as the player's page does at a first visit.
    pub fn is_new(&self) -> bool {
        self.open_duration == Some(Duration::ZERO)
    }

    /// Returns when the viewer connects, if that is planned. The measured period begins at `start`.
    pub fn get_open_time(&self, start: Timestamp) -> Option<Timestamp> {
        let lead_us = self.open_duration?.as_micros() as u64;
        Some(Timestamp((start + self.seeks[0].0).0.saturating_sub(lead_us)))
    }
}

/// One device's upload of one title.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DevicePlan {
    pub link: usize,
    pub seed: [u8; 32],
    pub content: TitleContent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RouterFaultKind {
    Kill,
    Pause,
    Slow(DutyCycle),
    Partition(Direction),
    /// Kills the router and erases its disk.
    Wipe,
    /// The router applies no catalog entry and does not vote, but serves peers and reaches the leader.
    LagCatalog,
    /// The routers lose all packets between each other, and reach all others.
    CutLinks,
    /// The routers with an index below `boundary` and the others lose all packets between them.
    Split {
        boundary: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RouterFaultPlan {
    pub kind: RouterFaultKind,
    count: usize,
    target: RouterTarget,
    random_order: Vec<usize>,
}

impl RouterFaultPlan {
    pub fn is_leader_targeted(&self) -> bool {
        self.target == RouterTarget::Leader
    }

    /// Returns the indices of the routers to fail, among those for which `is_healthy` is true.
    pub fn select_routers(
        &self,
        leader: Option<usize>,
        is_healthy: impl Fn(usize) -> bool,
    ) -> Vec<usize> {
        let first = leader.filter(|_| self.is_leader_targeted());
        let others = self.random_order.iter().copied().filter(|router| Some(*router) != first);
        let candidates = first.into_iter().chain(others);
        candidates.filter(|router| is_healthy(*router)).take(self.count).collect()
    }
}

impl Plan {
    /// Returns how much longer than `SETTLE_DURATION` uploads may run: the time for which they have waited
    /// for a majority of the `router_count` routers when the measured period ends, up to `SETTLE_DURATION`.
    pub fn get_upload_extension(&self, router_count: usize) -> Duration {
        let find_time = |expected: Action| {
            self.actions.iter().find(|(_, action)| *action == expected).map(|(time, _)| *time)
        };
        let upload_times =
            (0..self.devices.len()).filter_map(|device| find_time(Action::StartUpload { device }));
        let split_times = self.router_faults.iter().enumerate().filter_map(|(fault, plan)| {
            let has_no_majority = matches!(plan.kind, RouterFaultKind::Split { boundary } if 2 * boundary == router_count);
            let is_last = find_time(Action::EndRouterFault { fault }) == Some(self.duration);
            find_time(Action::StartRouterFault { fault }).filter(|_| has_no_majority && is_last)
        });
        (upload_times.min().zip(split_times.min()))
            .map_or(Duration::ZERO, |(upload_time, split_time)| {
                self.duration - upload_time.max(split_time)
            })
            .min(SETTLE_DURATION)
    }

    /// Expands `scenario`, which must be valid.
    pub fn new(scenario: &Scenario) -> Self {
        let title_duration_s = scenario.catalog.title_duration_s;
        let initial_ratio = ArrivalCurve(&scenario.tabs.arrival_curve).get_initial_ratio();
        let is_withdrawal = |fault: &&Fault| {
            matches!(fault, Fault::RevokeLink(_) | Fault::DeleteTitle(_) | Fault::UndeleteTitle(_))
        };
        let withdrawal_count = scenario.faults.iter().filter(is_withdrawal).count();
        let mut plan = Self {
            duration: Duration::from_secs_f64(scenario.duration_s),
            catalog: (0..scenario.catalog.title_count + withdrawal_count)
                .map(|title| TitleContent::new(scenario, title, title_duration_s))
                .collect(),
            tabs: Vec::new(),
            initial_tab_count: (scenario.tabs.count as f64 * initial_ratio).round() as usize,
            viewers: Vec::new(),
            devices: Vec::new(),
            router_faults: Vec::new(),
            actions: Vec::new(),
        };
        churn::plan_churn(scenario, &mut plan);
        loads::plan_loads(scenario, &mut plan);
        faults::plan_faults(scenario, &mut plan);
        plan.actions.sort_by_key(|(time, _)| *time);
        plan
    }

    /// Returns the titles of the catalog, and each device's copy of an uploaded one.
    pub fn list_contents(&self) -> impl Iterator<Item = &TitleContent> {
        self.catalog.iter().chain(self.devices.iter().map(|device| &device.content))
    }

    /// Returns how long before the measured period the first viewer with an open time connects.
    pub fn get_viewer_lead(&self) -> Duration {
        let get_lead = |viewer: &ViewerPlan| viewer.open_duration?.checked_sub(viewer.seeks[0].0);
        self.viewers.iter().filter_map(get_lead).max().unwrap_or_default()
    }

    /// Schedules `action` at `time_s`, or at the nearest end of the measured period.
    fn add_action(&mut self, time_s: f64, action: Action) {
        self.actions.push((Duration::from_secs_f64(time_s.max(0.0)).min(self.duration), action));
    }
}

fn sample_link(scenario: &Scenario, rng: &mut StdRng) -> usize {
    sample_index(scenario.links.iter().map(|link| link.share), rng)
}
