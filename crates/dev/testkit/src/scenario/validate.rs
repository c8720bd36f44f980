//! Range checks, so that planning neither panics nor exhausts memory.

use std::ops::RangeInclusive;

use super::{Distribution, Fault, Load, RouterFault, RouterTarget, Scenario, ScenarioError};

type Bounds = RangeInclusive<f64>;

const RATIO: Bounds = 0.0..=1.0;
/// Seconds, up to about four months.
const TIME: Bounds = 0.0..=1e7;
const POSITIVE_TIME: Bounds = 0.001..=1e7;
const RATE_MBIT_S: Bounds = 0.001..=1e6;
const DELAY_MS: Bounds = 0.0..=1e4;
const POPULATION_SIZE: Bounds = 1.0..=1e7;
/// Tab arrivals or seeks in one plan, each of which is held in memory.
const PLANNED_COUNT: Bounds = 0.0..=1e8;
const MAX_RENDITION_COUNT: usize = 16;

/// Checks the values of one table.
struct Section(String);

impl Section {
    fn reject(&self, key: &str, reason: String) -> Result<(), ScenarioError> {
        Err(ScenarioError::Key { key: format!("{}{key}", self.0), reason })
    }

    fn check(&self, key: &str, actual: f64, bounds: Bounds) -> Result<(), ScenarioError> {
        if bounds.contains(&actual) {
            return Ok(());
        }
        let (minimum, maximum) = bounds.into_inner();
        self.reject(key, format!("expected a value from {minimum} to {maximum}, actual {actual}"))
    }

    fn check_share_sum(&self, key: &str, sum: f64) -> Result<(), ScenarioError> {
        if (sum - 1.0).abs() <= 1e-3 {
            return Ok(());
        }
        self.reject(key, format!("expected shares that sum to 1, actual {sum}"))
    }

    fn check_distribution(&self, key: &str, value: Distribution) -> Result<(), ScenarioError> {
        self.check(&format!("{key}.mean_s"), value.get_mean_s(), 0.001..=1e12)?;
        self.check(&format!("{key}.shape"), value.get_shape(), 0.1..=100.0)
    }
}

/// Checks each listed field of `$table` against its bounds, and skips absent optional fields.
macro_rules! check_fields {
    ($section:expr, $table:expr, { $($field:ident: $bounds:expr),* $(,)? }) => {
        $(if let Some(value) = $table.$field.to_number() {
            $section.check(stringify!($field), value, $bounds)?;
        })*
    };
}

trait Number: Copy {
    fn to_number(self) -> Option<f64>;
}

impl Number for f64 {
    fn to_number(self) -> Option<f64> {
        Some(self)
    }
}

impl Number for usize {
    fn to_number(self) -> Option<f64> {
        Some(self as f64)
    }
}

impl<T: Number> Number for Option<T> {
    fn to_number(self) -> Option<f64> {
        self?.to_number()
    }
}

impl Scenario {
    /// Returns an error that names the first key whose value is out of range.
    pub fn validate(&self) -> Result<(), ScenarioError> {
        check_fields!(Section(String::new()), self, { duration_s: POSITIVE_TIME });
        check_fields!(Section("routers.".into()), self.routers, {
            count: 1.0..=64.0, uplink_mbit_s: RATE_MBIT_S, rtt_ms: DELAY_MS,
            wrong_proof_ratio: RATIO, cpu_factor: 0.0..=1e3,
        });
        if let Some(edges) = self.edges {
            check_fields!(Section("edges.".into()), edges, {
                count: 0.0..=64.0, uplink_mbit_s: RATE_MBIT_S,
            });
        }
        check_fields!(Section("catalog.".into()), self.catalog, {
            owner_count: POPULATION_SIZE, title_count: 0.0..=1e7, title_duration_s: 0.1..=1e5,
            segment_duration_s: 0.1..=60.0, video_mbit_s: 0.001..=1e3, video_size_cv: 0.0..=4.0,
            audio_kbit_s: 0.0..=1e4, subtitle_track_count: 0.0..=100.0,
        });
        self.validate_renditions()?;
        self.validate_storage()?;
        self.validate_tabs()?;
        self.validate_network()?;
        self.validate_regions()?;
        self.validate_links()?;
        self.validate_loads()?;
        self.validate_faults()
    }

    fn validate_renditions(&self) -> Result<(), ScenarioError> {
        let (section, catalog) = (Section("catalog.".into()), &self.catalog);
        let rates = &catalog.rendition_mbit_s;
        if rates.len() > MAX_RENDITION_COUNT {
            let reason =
                format!("expected at most {MAX_RENDITION_COUNT} values, actual {}", rates.len());
            return section.reject("rendition_mbit_s", reason);
        }
        for (index, rate) in rates.iter().enumerate() {
            let key = format!("rendition_mbit_s[{index}]");
            section.check(&key, *rate, *RATE_MBIT_S.start()..=catalog.video_mbit_s)?;
            if *rate == catalog.video_mbit_s || rates[..index].contains(rate) {
                return section.reject(&key, format!("another video track has {rate} Mbit/s"));
            }
        }
        Ok(())
    }

    fn validate_storage(&self) -> Result<(), ScenarioError> {
        let (section, storage) = (Section("storage.".into()), &self.storage);
        check_fields!(section, storage, {
            pack_mib: 0.01..=32.0, stripe_data_count: 1.0..=1024.0,
            stripe_parity_count: 1.0..=16.0, archive_mbit_s: RATE_MBIT_S,
            archive_count: 0.0..=32.0,
        });
        if storage.archive_count > Some(0) && storage.archive_mbit_s.is_none() {
            return section
                .reject("archive_mbit_s", "required when archive_count is above 0".into());
        }
        Ok(())
    }

    fn validate_network(&self) -> Result<(), ScenarioError> {
        let (section, network) = (Section("network.".into()), &self.network);
        let (nat, ratio) = (network.nat, network.peer_rtt_ratio);
        check_fields!(section, network, { jitter_ms: DELAY_MS, ipv6_ratio: RATIO });
        check_fields!(Section("network.peer_rtt_ratio.".into()), ratio, {
            min: 0.0..=100.0, max: ratio.min..=100.0,
        });
        check_fields!(Section("network.nat.".into()), nat, {
            open: RATIO, port_restricted: RATIO, symmetric: RATIO,
        });
        section.check_share_sum("nat", nat.open + nat.port_restricted + nat.symmetric)
    }

    fn validate_regions(&self) -> Result<(), ScenarioError> {
        let (regions, expected) = (&self.regions, self.regions.len());
        if regions.is_empty() {
            return Ok(());
        }
        for (index, region) in regions.iter().enumerate() {
            let (section, actual) = (Section(format!("regions[{index}].")), region.rtt_ms.len());
            check_fields!(section, region, { share: RATIO, router_count: 0.0..=64.0 });
            if actual != expected {
                let reason = format!("expected {expected} values, one per region, actual {actual}");
                return section.reject("rtt_ms", reason);
            }
            region
                .rtt_ms
                .iter()
                .try_for_each(|rtt_ms| section.check("rtt_ms", *rtt_ms, DELAY_MS))?;
        }
        let (section, expected) = (Section(String::new()), self.routers.count);
        let actual: usize = regions.iter().map(|region| region.router_count).sum();
        if actual != expected {
            let reason = format!(
                "expected router_count to sum to routers.count, {expected}, actual {actual}"
            );
            return section.reject("regions", reason);
        }
        section.check_share_sum("regions", regions.iter().map(|region| region.share).sum())
    }

    fn validate_tabs(&self) -> Result<(), ScenarioError> {
        let (section, tabs) = (Section("tabs.".into()), &self.tabs);
        check_fields!(section, tabs, {
            count: POPULATION_SIZE, quota_mib: 0.01..=1e9, silent_departure_ratio: RATIO,
            return_ratio: RATIO, corrupt_ratio: RATIO, stall_ratio: RATIO, discard_ratio: RATIO,
            link_index: 0.0..=self.links.len() as f64 - 1.0,
        });
        let dishonest_ratio = tabs.corrupt_ratio + tabs.stall_ratio + tabs.discard_ratio;
        section.check("corrupt_ratio + stall_ratio + discard_ratio", dishonest_ratio, RATIO)?;
        section.check_distribution("lifetime", tabs.lifetime)?;
        let (mut previous_s, mut max_ratio) = (0.0, 1.0_f64);
        for (index, &(time_s, ratio)) in tabs.arrival_curve.iter().enumerate() {
            section.check(
                &format!("arrival_curve[{index}][0]"),
                time_s,
                previous_s..=*TIME.end(),
            )?;
            let bounds = 0.0..=POPULATION_SIZE.end() / tabs.count as f64;
            section.check(&format!("arrival_curve[{index}][1]"), ratio, bounds)?;
            (previous_s, max_ratio) = (time_s, max_ratio.max(ratio));
        }
        let arrival_count =
            max_ratio * tabs.count as f64 * self.duration_s / tabs.lifetime.get_mean_s();
        section.check("count * duration_s / lifetime.mean_s", arrival_count, PLANNED_COUNT)?;
        match tabs.return_delay {
            Some(delay) => section.check_distribution("return_delay", delay),
            None if tabs.return_ratio > 0.0 => {
                section.reject("return_delay", "required when return_ratio is above 0".into())
            }
            None => Ok(()),
        }
    }

    fn validate_links(&self) -> Result<(), ScenarioError> {
        for (index, link) in self.links.iter().enumerate() {
            check_fields!(Section(format!("links[{index}].")), link, {
                share: RATIO, uplink_mbit_s: RATE_MBIT_S, downlink_mbit_s: RATE_MBIT_S,
                rtt_ms: DELAY_MS, loss_ratio: 0.0..=0.5, download_limit_mbit_s: RATE_MBIT_S,
                queue_ms: 1.0..=1e4,
            });
        }
        let share_sum = self.links.iter().map(|link| link.share).sum();
        Section(String::new()).check_share_sum("links", share_sum)
    }

    fn validate_loads(&self) -> Result<(), ScenarioError> {
        let period = || 0.0..=self.duration_s;
        for (index, load) in self.loads.iter().enumerate() {
            let section = Section(format!("loads[{index}]."));
            if self.catalog.title_count == 0 && !matches!(load, Load::Upload(_)) {
                return section.reject("kind", "viewers need catalog.title_count above 0".into());
            }
            match load {
                Load::Seek(load) => {
                    check_fields!(section, load, {
                        start_s: period(), duration_s: TIME, viewer_count: POPULATION_SIZE,
                        seeks_per_s: 0.0..=1e6, zipf_exponent: 0.0..=10.0, play_s: TIME,
                        buffer_s: TIME,
                    });
                    let seek_count = load.seeks_per_s * load.duration_s.min(self.duration_s);
                    section.check("seeks_per_s * duration_s", seek_count, PLANNED_COUNT)?;
                }
                Load::Premiere(load) => {
                    check_fields!(section, load, {
                        start_s: period(), window_s: 0.0..=self.duration_s - load.start_s,
                        viewer_count: POPULATION_SIZE, play_s: TIME, position_ratio: RATIO,
                        title_index: 0.0..=self.catalog.title_count as f64 - 1.0,
                        sharing_ratio: RATIO, buffer_s: TIME, open_before_s: 0.0..=1e5,
                    });
                }
                Load::Upload(load) => {
                    check_fields!(section, load, {
                        start_s: period(), title_count: 0.0..=1e5, title_duration_s: 0.1..=1e5,
                        device_count: 1.0..=100.0, abort_ratio: RATIO, changed_segment_ratio: RATIO,
                        stagger_s: TIME,
                    });
                }
            }
        }
        Ok(())
    }

    fn validate_target(&self, section: &Section, fault: &RouterFault) -> Result<(), ScenarioError> {
        let reason = match (fault.target, fault.region_index) {
            (RouterTarget::Region, Some(index)) => {
                let max_index = self.regions.len().saturating_sub(1);
                section.check("region_index", index as f64, 0.0..=max_index as f64)?;
                if self.regions.get(index).is_none_or(|region| region.router_count > 0) {
                    return Ok(());
                }
                format!("regions[{index}] has no router")
            }
            (RouterTarget::Region, None) => "required when target is \"region\"".into(),
            (_, Some(_)) => "allowed only when target is \"region\"".into(),
            (_, None) => return Ok(()),
        };
        section.reject("region_index", reason)
    }

    fn validate_faults(&self) -> Result<(), ScenarioError> {
        let mut intact_archive_count = self.storage.get_archive_count();
        for (index, fault) in self.faults.iter().enumerate() {
            let section = Section(format!("faults[{index}]."));
            let is_slow = matches!(fault, Fault::SlowRouter(_));
            match fault {
                Fault::KillRouter(fault)
                | Fault::PauseRouter(fault)
                | Fault::SlowRouter(fault)
                | Fault::PartitionRouter(fault)
                | Fault::WipeRouter(fault)
                | Fault::CutRouterLinks(fault)
                | Fault::LagCatalog(fault) => {
                    check_fields!(section, fault, {
                        at_s: 0.0..=self.duration_s, duration_s: TIME,
                        count: 1.0..=self.routers.count as f64,
                    });
                    self.validate_target(&section, fault)?;
                    if fault.duty_cycle.is_some() != is_slow {
                        let reason = "required if and only if kind is \"slow_router\"";
                        return section.reject("duty_cycle", reason.to_owned());
                    }
                    if let Some(cycle) = fault.duty_cycle {
                        check_fields!(Section(format!("{}duty_cycle.", section.0)), cycle, {
                            run_ms: 1.0..=1e4, stop_ms: 1.0..=1e4,
                        });
                    }
                }
                Fault::DestroyArchive(fault) => {
                    if intact_archive_count == 0 {
                        let reason = "this fault needs storage.archive_mbit_s, and an archive \
                                      that no other fault destroys";
                        return section.reject("kind", reason.to_owned());
                    }
                    check_fields!(section, fault, {
                        at_s: 0.0..=self.duration_s, count: 1.0..=intact_archive_count as f64,
                    });
                    intact_archive_count -= fault.count;
                }
                Fault::SplitRouters(group) | Fault::KillArchive(group) | Fault::KillEdge(group) => {
                    let (max_count, requirement) = match fault {
                        Fault::SplitRouters(_) => (self.routers.count - 1, "two routers"),
                        Fault::KillEdge(_) => (self.get_edge_count(), "an edge"),
                        _ => (self.storage.get_archive_count(), "storage.archive_mbit_s"),
                    };
                    if max_count == 0 {
                        return section.reject("kind", format!("this fault needs {requirement}"));
                    }
                    check_fields!(section, group, {
                        at_s: 0.0..=self.duration_s, duration_s: TIME, count: 1.0..=max_count as f64,
                    });
                }
                Fault::FailReads(fault) | Fault::StepClocks(fault) => {
                    check_fields!(section, fault, {
                        at_s: 0.0..=self.duration_s, ratio: RATIO, duration_s: TIME,
                    });
                }
                Fault::RevokeLink(fault) | Fault::DeleteTitle(fault) => {
                    check_fields!(section, fault, { at_s: 0.0..=self.duration_s });
                }
                Fault::UndeleteTitle(fault) => {
                    if self.storage.get_archive_count() == 0 {
                        let reason = "this fault needs storage.archive_mbit_s";
                        return section.reject("kind", reason.to_owned());
                    }
                    check_fields!(section, fault, { at_s: 0.0..=self.duration_s, duration_s: TIME });
                }
                Fault::DamageStores(fault) => {
                    check_fields!(section, fault, {
                        at_s: 0.0..=self.duration_s, ratio: RATIO, window_s: TIME,
                    });
                }
                Fault::CloseTabs(fault) | Fault::PauseTabs(fault) => {
                    check_fields!(section, fault, {
                        at_s: 0.0..=self.duration_s, ratio: RATIO, window_s: TIME,
                        suppress_arrivals_s: TIME, duration_s: TIME,
                    });
                }
            }
        }
        Ok(())
    }
}
