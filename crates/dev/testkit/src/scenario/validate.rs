//! Range checks, so that planning neither panics nor exhausts memory.

use std::ops::RangeInclusive;

use super::{Distribution, Fault, Load, Scenario, ScenarioError};

type Bounds = RangeInclusive<f64>;

const RATIO: Bounds = 0.0..=1.0;
/// Seconds, up to about four months.
const TIME: Bounds = 0.0..=1e7;
const POSITIVE_TIME: Bounds = 0.001..=1e7;
const RATE_MBIT_S: Bounds = 0.001..=1e6;
const POPULATION_SIZE: Bounds = 1.0..=1e7;
/// Tab arrivals or seeks in one plan, each of which is held in memory.
const PLANNED_COUNT: Bounds = 0.0..=1e8;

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
            count: 1.0..=64.0, uplink_mbit_s: RATE_MBIT_S, rtt_ms: 0.0..=1e4,
            wrong_proof_ratio: RATIO,
        });
        check_fields!(Section("catalog.".into()), self.catalog, {
            owner_count: POPULATION_SIZE, title_count: 0.0..=1e7, title_duration_s: 0.1..=1e5,
            segment_duration_s: 0.1..=60.0, video_mbit_s: 0.001..=1e3, video_size_cv: 0.0..=4.0,
            audio_kbit_s: 0.0..=1e4, subtitle_track_count: 0.0..=100.0,
        });
        check_fields!(Section("storage.".into()), self.storage, {
            pack_mib: 0.01..=32.0, stripe_data_count: 1.0..=1024.0,
            stripe_parity_count: 1.0..=16.0, archive_mbit_s: RATE_MBIT_S,
        });
        self.validate_tabs()?;
        self.validate_links()?;
        self.validate_loads()?;
        self.validate_faults()
    }

    fn validate_tabs(&self) -> Result<(), ScenarioError> {
        let (section, tabs) = (Section("tabs.".into()), &self.tabs);
        check_fields!(section, tabs, {
            count: POPULATION_SIZE, quota_mib: 0.01..=1e9, silent_departure_ratio: RATIO,
            return_ratio: RATIO, corrupt_ratio: RATIO, stall_ratio: RATIO, discard_ratio: RATIO,
        });
        let dishonest_ratio = tabs.corrupt_ratio + tabs.stall_ratio + tabs.discard_ratio;
        section.check("corrupt_ratio + stall_ratio + discard_ratio", dishonest_ratio, RATIO)?;
        section.check_distribution("lifetime", tabs.lifetime)?;
        let arrival_count = tabs.count as f64 * self.duration_s / tabs.lifetime.get_mean_s();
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
                rtt_ms: 0.0..=1e4, loss_ratio: 0.0..=0.5,
            });
        }
        let share_sum: f64 = self.links.iter().map(|link| link.share).sum();
        if (share_sum - 1.0).abs() > 1e-3 {
            let reason = format!("expected shares that sum to 1, actual {share_sum}");
            return Section(String::new()).reject("links", reason);
        }
        Ok(())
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
                    });
                    let seek_count = load.seeks_per_s * load.duration_s.min(self.duration_s);
                    section.check("seeks_per_s * duration_s", seek_count, PLANNED_COUNT)?;
                }
                Load::Premiere(load) => {
                    check_fields!(section, load, {
                        start_s: period(), window_s: 0.0..=self.duration_s - load.start_s,
                        viewer_count: POPULATION_SIZE, play_s: TIME, position_ratio: RATIO,
                        title_index: 0.0..=self.catalog.title_count as f64 - 1.0,
                        sharing_ratio: RATIO,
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

    fn validate_faults(&self) -> Result<(), ScenarioError> {
        for (index, fault) in self.faults.iter().enumerate() {
            let section = Section(format!("faults[{index}]."));
            match fault {
                Fault::KillRouter(fault)
                | Fault::PauseRouter(fault)
                | Fault::PartitionRouter(fault)
                | Fault::WipeRouter(fault)
                | Fault::LagCatalog(fault) => {
                    check_fields!(section, fault, {
                        at_s: 0.0..=self.duration_s, duration_s: TIME,
                        count: 1.0..=self.routers.count as f64,
                    });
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
