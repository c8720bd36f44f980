//! The mean traffic of volunteers, routers and archives.

use serde::Serialize;

use super::series::Counters;

/// Half-life of the means, which spans the daily cycle.
const HALF_LIFE_S: f64 = 86_400.0;

const HOUR_S: f64 = 3600.0;
const MONTH_S: f64 = 30.0 * 86_400.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(super) struct Costs {
    /// What repair and uploads copy per online tab. A tab sends and receives about this much.
    tab_bytes_per_hour: u64,
    router_bytes_per_month: u64,
    archive_bytes_per_month: u64,
}

/// Sums over past polls, each weighted by its age.
#[derive(Default)]
pub(super) struct CostMeter {
    elapsed_s: f64,
    tab_s: f64,
    copied_bytes: f64,
    router_bytes: f64,
    archive_bytes: f64,
}

impl CostMeter {
    /// `increase` is that of all routers' counters in the last `elapsed_s` seconds.
    pub(super) fn record_poll(&mut self, elapsed_s: u64, tab_count: u64, increase: Counters) {
        let decay = (-(elapsed_s as f64) / HALF_LIFE_S).exp2();
        for (sum, value) in [
            (&mut self.elapsed_s, elapsed_s),
            (&mut self.tab_s, elapsed_s * tab_count),
            (&mut self.copied_bytes, increase.copied_bytes),
            (&mut self.router_bytes, increase.router_sent_bytes),
            (&mut self.archive_bytes, increase.archive_sent_bytes),
        ] {
            *sum = *sum * decay + value as f64;
        }
    }

    pub(super) fn get_costs(&self) -> Costs {
        let scale = |bytes: f64, duration_s: f64, period_s: f64| {
            if duration_s > 0.0 { (bytes / duration_s * period_s).round() as u64 } else { 0 }
        };
        Costs {
            tab_bytes_per_hour: scale(self.copied_bytes, self.tab_s, HOUR_S),
            router_bytes_per_month: scale(self.router_bytes, self.elapsed_s, MONTH_S),
            archive_bytes_per_month: scale(self.archive_bytes, self.elapsed_s, MONTH_S),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steady_rates_are_scaled_to_an_hour_and_a_month() {
        let mut meter = CostMeter::default();
        let mut increase = Counters::default();
        (increase.copied_bytes, increase.router_sent_bytes, increase.archive_sent_bytes) =
            (500, 10, 5);
        (0..1000).for_each(|_| meter.record_poll(5, 50, increase));
        let expected = Costs {
            tab_bytes_per_hour: 7200,
            router_bytes_per_month: 5_184_000,
            archive_bytes_per_month: 2_592_000,
        };
        assert_eq!(meter.get_costs(), expected);
    }
}
