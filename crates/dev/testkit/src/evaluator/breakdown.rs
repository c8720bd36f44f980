//! Divides seeks into their steps, and counts the likely causes of a delay.

use std::time::Duration;

use blindcast_client_core::reader::ReadReport;
use blindcast_protocol::locate::RouterLoad;

use super::seeks::SeekSample;
use crate::{
    Scenario,
    network::{AccessLink, Internet, PeerKind},
    report::{Percentiles, STEP_NAMES, SeekBreakdown, SeekGroup, compute_ratio},
};

/// A router's core thread or uplink counts as busy beyond this delay.
const BUSY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct CompletedSeek<'a> {
    sample: &'a SeekSample,
    report: ReadReport,
    region: u16,
    is_router_remote: bool,
}

impl CompletedSeek<'_> {
    fn get_step_ms(&self, step: usize) -> f64 {
        let get_end_ms = |step: usize| {
            let mut phases = self.sample.record.phases_ms.iter();
            phases.find(|(name, _)| name == STEP_NAMES[step]).map_or(0.0, |(_, time_ms)| *time_ms)
        };
        get_end_ms(step) - step.checked_sub(1).map_or(0.0, get_end_ms)
    }

    fn get_load(&self) -> RouterLoad {
        self.report.router.map(|(_, load)| load).unwrap_or_default()
    }
}

/// `samples` are sorted, the slowest first.
pub(super) fn compute_breakdown<'a>(
    scenario: &Scenario,
    samples: impl Iterator<Item = &'a SeekSample>,
) -> SeekBreakdown {
    let internet = Internet::new(scenario);
    let seeks = Vec::from_iter(samples.filter_map(|sample| {
        let (report, viewer) = (sample.record.report?, sample.record.viewer);
        let region = AccessLink::for_peer(scenario, PeerKind::Viewer, viewer, sample.link).region;
        let is_router_remote = (report.router)
            .is_some_and(|(router, _)| internet.get_router_region(router.0.into()) != region);
        Some(CompletedSeek { sample, report, region, is_router_remote })
    }));
    let summarize_region = |region: u16| {
        let seeks = seeks.iter().copied().filter(|seek| seek.region == region);
        summarize_group(scenario, &Vec::from_iter(seeks))
    };
    SeekBreakdown {
        all: summarize_group(scenario, &seeks),
        slowest_percent: summarize_group(scenario, &seeks[..seeks.len().div_ceil(100)]),
        by_region: (0..scenario.regions.len() as u16).map(summarize_region).collect(),
    }
}

fn summarize_group(scenario: &Scenario, seeks: &[CompletedSeek]) -> SeekGroup {
    let get_ratio = |predicate: &dyn Fn(&CompletedSeek) -> bool| {
        let count = seeks.iter().filter(|seek| predicate(seek)).count();
        compute_ratio(count as f64, seeks.len() as f64)
    };
    let server_bytes: u64 = seeks.iter().map(|seek| seek.report.relayed_bytes).sum();
    let direct_bytes: u64 = seeks.iter().map(|seek| seek.report.direct_bytes).sum();
    SeekGroup {
        count: seeks.len(),
        latency_ms: Percentiles::new(seeks.iter().map(|seek| seek.sample.latency_ms)).summarize(),
        steps_ms: std::array::from_fn(|step| {
            Percentiles::new(seeks.iter().map(|seek| seek.get_step_ms(step))).summarize()
        }),
        link_ratios: (0..scenario.links.len())
            .map(|link| get_ratio(&|seek| seek.sample.link == link))
            .collect(),
        region_ratios: (0..scenario.regions.len().max(1) as u16)
            .map(|region| get_ratio(&|seek| seek.region == region))
            .collect(),
        remote_router_ratio: get_ratio(&|seek| seek.is_router_remote),
        hedged_ratio: get_ratio(&|seek| seek.report.locate_count > 1),
        busy_core_ratio: get_ratio(&|seek| seek.get_load().request_delay > BUSY_DELAY),
        busy_uplink_ratio: get_ratio(&|seek| seek.get_load().backlog > BUSY_DELAY),
        server_bytes_ratio: compute_ratio(
            server_bytes as f64,
            (server_bytes + direct_bytes) as f64,
        ),
    }
}
