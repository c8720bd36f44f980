//! The shares of time in which each router's core thread and uplink were busy.

use std::time::Duration;

use crate::{
    history::RouterTraffic,
    report::{RouterActivity, compute_ratio},
    scenario::{Routers, convert_mbit_s_to_bytes_per_s},
};

/// Shorter samples repeat the end of the previous one.
const MIN_INTERVAL_S: f64 = 0.1;

struct Sample {
    end_s: f64,
    interval_s: f64,
    computing_ratio: f64,
    sending_ratio: f64,
}

pub(super) struct RouterSamples {
    uplink_bytes_per_s: f64,
    samples: Vec<Vec<Sample>>,
}

impl RouterSamples {
    pub(super) fn new(routers: &Routers) -> Self {
        Self {
            uplink_bytes_per_s: convert_mbit_s_to_bytes_per_s(routers.uplink_mbit_s),
            samples: (0..routers.count).map(|_| Vec::new()).collect(),
        }
    }

    /// `end` counts from the start of the measured period.
    pub(super) fn add_sample(&mut self, router: usize, end: Duration, traffic: &RouterTraffic) {
        let interval_s = traffic.interval_s;
        self.samples[router].extend((interval_s >= MIN_INTERVAL_S).then(|| Sample {
            end_s: end.as_secs_f64(),
            interval_s,
            computing_ratio: traffic.core_cpu_s.unwrap_or(0.0) / interval_s,
            sending_ratio: traffic.sent_bytes as f64 / self.uplink_bytes_per_s / interval_s,
        }));
    }

    /// Weights each sample by its overlap with the period.
    pub(super) fn summarize(&self, [start_s, end_s]: [f64; 2]) -> Vec<RouterActivity> {
        let get_overlap_s = |sample: &Sample| {
            (sample.end_s.min(end_s) - start_s.max(sample.end_s - sample.interval_s)).max(0.0)
        };
        let summarize_router = |samples: &Vec<Sample>| {
            let compute_mean = |get_ratio: fn(&Sample) -> f64| {
                let busy_s = samples.iter().map(|sample| get_overlap_s(sample) * get_ratio(sample));
                compute_ratio(busy_s.sum(), samples.iter().map(get_overlap_s).sum())
            };
            RouterActivity {
                computing_ratio: compute_mean(|sample| sample.computing_ratio),
                sending_ratio: compute_mean(|sample| sample.sending_ratio),
                samples: (samples.iter())
                    .map(|sample| [sample.end_s, sample.computing_ratio, sample.sending_ratio])
                    .collect(),
            }
        };
        self.samples.iter().map(summarize_router).collect()
    }
}
