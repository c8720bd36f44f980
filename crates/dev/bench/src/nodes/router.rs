//! A router with a shaped uplink. Unix signals start and end its partitions, and it follows
//! the splits of the scenario by itself.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use blindcast_native::{Activity, DriverConfig, get_time};
use blindcast_protocol::{RouterId, Timestamp};
use blindcast_router::{
    Limits, RangeEndpointConfig, RouterConfig, RouterHandle, Secret, start_router_with,
};
use blindcast_router_core::RouterStatistics;
use blindcast_testkit::{
    EventKind,
    forwarding::ForwardingCounter,
    history::RouterTraffic,
    scenario::{Direction, Fault},
    shaping::Shaper,
};
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};

use super::{ProcessContext, ProcessName};
use crate::{
    history::EntryKind,
    run_directory::{RunConfig, RunDirectory, sleep_until},
    usage::{read_core_thread_cpu_s, read_process_usage},
};

const BLOCK_INBOUND_SIGNAL: Signal = Signal::USR1;
const BLOCK_OUTBOUND_SIGNAL: Signal = Signal::USR2;
pub(crate) const HEAL_SIGNAL: Signal = Signal::ALARM;

/// A sample visits every tab in the directory.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn list_partition_signals(direction: Direction) -> &'static [Signal] {
    match direction {
        Direction::Both => &[BLOCK_INBOUND_SIGNAL, BLOCK_OUTBOUND_SIGNAL],
        Direction::Inbound => &[BLOCK_INBOUND_SIGNAL],
        Direction::Outbound => &[BLOCK_OUTBOUND_SIGNAL],
    }
}

/// Every machine derives the same secrets. They protect nothing: a run holds only generated titles.
fn derive_secret(context: &str, seed: u64) -> Secret {
    let hex_digits = hex::encode(blake3::derive_key(context, &seed.to_le_bytes()));
    hex_digits.parse().expect("a hash has the length of a secret")
}

pub(crate) fn derive_operator_secret(seed: u64) -> Secret {
    derive_secret("blindcast bench operator secret", seed)
}

pub(super) fn derive_cluster_secret(seed: u64) -> Secret {
    derive_secret("blindcast bench cluster secret", seed)
}

pub(crate) fn create_router_config(
    config: &RunConfig,
    directory: &RunDirectory,
    router: usize,
) -> RouterConfig {
    let router_urls = config.list_router_urls();
    RouterConfig {
        public_url: Some(router_urls[router].clone()),
        router_urls,
        range_endpoint: Some(RangeEndpointConfig {
            listen_address: (config.listen_ip, config.range_addresses[router].port).into(),
            public_url: None,
        }),
        // All peers of one machine have one address.
        limits: Limits { has_address_limits: false, ..Limits::default() },
        replication: config.scenario.storage.replication,
        relies_on_returns: config.scenario.storage.relies_on_returns,
        uplink_mbit_s: Some(config.scenario.routers.uplink_mbit_s),
        ..RouterConfig::new(
            RouterId(router as u16),
            directory.get_data_directory(ProcessName::Router(router)),
            (config.listen_ip, config.router_addresses[router].port).into(),
            derive_cluster_secret(config.scenario.seed),
        )
    }
}

pub(super) async fn run_router(context: &ProcessContext, router: usize) -> anyhow::Result<()> {
    let listen = |number: Signal| signal(SignalKind::from_raw(number.as_raw()));
    let mut block_inbound = listen(BLOCK_INBOUND_SIGNAL)?;
    let mut block_outbound = listen(BLOCK_OUTBOUND_SIGNAL)?;
    let mut heal = listen(HEAL_SIGNAL)?;
    let shaper = context.create_shaper(Some(context.config.list_router_links()[router]));
    let mut splits = std::pin::pin!(apply_splits(context, router, &shaper));
    // A router that restarts during a split must not reach the other side.
    let _ = futures_util::FutureExt::now_or_never(splits.as_mut());
    let forwarding = SharedCounter::default();
    let counter = forwarding.clone();
    let observe = move |activity: Activity<'_>| {
        if let Activity::Output(output) = activity {
            counter.lock().observe_output(output);
        }
    };
    let driver_config = DriverConfig {
        observer: Some(Arc::new(observe)),
        shaper: Some(shaper.clone()),
        tap: context.create_tap(),
        ..DriverConfig::default()
    };
    let config = create_router_config(&context.config, &context.directory, router);
    let mut handle = start_router_with(config, driver_config).await?;
    let mut recorder = StatusRecorder {
        router,
        is_leader: false,
        sampled_at: get_time(),
        statistics: RouterStatistics::default(),
        cpu_s: 0.0,
        core_cpu_s: 0.0,
        sent_bytes: 0,
        forwarding,
    };
    let mut ticks = tokio::time::interval(SAMPLE_INTERVAL);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let (mut is_inbound_blocked, mut is_outbound_blocked) = (false, false);
    loop {
        tokio::select! {
            result = handle.wait() => return result,
            () = &mut splits => unreachable!("apply_splits does not return"),
            _ = ticks.tick() => {
                recorder.record_status(context, &handle, shaper.get_sent_bytes())?;
                continue;
            }
            _ = block_inbound.recv() => is_inbound_blocked = true,
            _ = block_outbound.recv() => is_outbound_blocked = true,
            _ = heal.recv() => (is_inbound_blocked, is_outbound_blocked) = (false, false),
        }
        handle.set_blocked(is_inbound_blocked, is_outbound_blocked);
    }
}

async fn apply_splits(context: &ProcessContext, router: usize, shaper: &Shaper) {
    let scenario = &context.config.scenario;
    let splits = Vec::from_iter(scenario.faults.iter().filter_map(|fault| {
        let Fault::SplitRouters(fault) = fault else { return None };
        let end_s = fault.at_s + fault.duration_s.unwrap_or(f64::INFINITY);
        Some((fault.count, fault.at_s..end_s.min(scenario.duration_s)))
    }));
    let mut times_s =
        Vec::from_iter(splits.iter().flat_map(|(_, period)| [period.start, period.end]));
    times_s.sort_by(f64::total_cmp);
    let start = context.directory.wait_for_start_time().await;
    for time_s in times_s {
        let time = start + Duration::from_secs_f64(time_s);
        if time > get_time() {
            sleep_until(time).await;
        }
        let is_split_off = |other: usize| {
            let mut active = splits.iter().filter(|(_, period)| period.contains(&time_s));
            active.any(|(count, _)| (router < *count) != (other < *count))
        };
        let urls = context.config.list_router_urls().into_iter().enumerate();
        shaper.set_unreachable_routers(
            urls.filter(|(other, _)| is_split_off(*other)).map(|(_, url)| url).collect(),
        );
    }
    std::future::pending().await
}

#[derive(Clone, Default)]
struct SharedCounter(Arc<Mutex<ForwardingCounter>>);

impl SharedCounter {
    fn lock(&self) -> MutexGuard<'_, ForwardingCounter> {
        self.0.lock().expect("a panic ends the process")
    }
}

struct StatusRecorder {
    router: usize,
    is_leader: bool,
    /// The time of the previous sample, whose counters follow.
    sampled_at: Timestamp,
    statistics: RouterStatistics,
    cpu_s: f64,
    core_cpu_s: f64,
    sent_bytes: u64,
    forwarding: SharedCounter,
}

impl StatusRecorder {
    fn record_status(
        &mut self,
        context: &ProcessContext,
        handle: &RouterHandle,
        sent_bytes: u64,
    ) -> anyhow::Result<()> {
        let (router, status, now) = (self.router, handle.get_status(), get_time());
        if std::mem::replace(&mut self.is_leader, status.is_leader) != status.is_leader {
            context
                .history
                .append(EntryKind::LeadershipChanged { router, is_leader: status.is_leader });
        }
        context
            .history
            .append(EntryKind::RouterStatus { router, status: serde_json::to_value(&status)? });
        let statistics = status.statistics.unwrap_or_default();
        let usage = read_process_usage(std::process::id()).unwrap_or_default();
        let interval = now - std::mem::replace(&mut self.sampled_at, now);
        let core_cpu_s = read_core_thread_cpu_s(std::process::id())
            .map(|cpu_s| cpu_s - std::mem::replace(&mut self.core_cpu_s, cpu_s));
        // The kernel counts in ticks, which may add up to more than the interval.
        let max_core_busy_ratio = core_cpu_s
            .map(|busy_s| (busy_s / interval.max(SAMPLE_INTERVAL).as_secs_f64()).min(1.0));
        let traffic = RouterTraffic {
            core_cpu_s,
            max_core_busy_ratio,
            sent_bytes: sent_bytes - std::mem::replace(&mut self.sent_bytes, sent_bytes),
            forwarded_bytes: self.forwarding.lock().take_byte_count(),
            cpu_s: Some(usage.cpu_s - std::mem::replace(&mut self.cpu_s, usage.cpu_s)),
            rss_bytes: Some(usage.rss_bytes),
            ..RouterTraffic::between(&self.statistics, &statistics, interval)
        };
        self.statistics = statistics;
        context.history.record(EventKind::RouterTraffic { router, traffic });
        Ok(())
    }
}
