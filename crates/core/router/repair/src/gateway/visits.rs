//! How long this gateway's tabs stay, by their age. The gateway measures it, and no tab states it.

use std::time::Duration;

/// Age classes, each twice as long as the previous one. The last begins after 36 hours.
const CLASS_COUNT: usize = 18;

/// Half-life of the observations, which spans the daily cycle.
const HALF_LIFE: Duration = Duration::from_secs(24 * 3600);

/// Departures at the mean rate that each class is assumed to have, so that a few change nothing.
const PRIOR_DEPARTURE_COUNT: f64 = 16.0;

#[derive(Clone, Copy, Default)]
struct Observations {
    online_s: f64,
    departure_count: f64,
}

#[derive(Default)]
pub(super) struct Visits {
    by_age: [Observations; CLASS_COUNT],
    total: Observations,
}

impl Visits {
    /// Records that tabs of `ages` have been online for `elapsed`.
    pub(super) fn record_presence(
        &mut self,
        elapsed: Duration,
        ages: impl Iterator<Item = Duration>,
    ) {
        let decay = (-elapsed.div_duration_f64(HALF_LIFE)).exp2();
        for observations in self.by_age.iter_mut().chain([&mut self.total]) {
            observations.online_s *= decay;
            observations.departure_count *= decay;
        }
        for age in ages {
            self.by_age[get_class(age)].online_s += elapsed.as_secs_f64();
            self.total.online_s += elapsed.as_secs_f64();
        }
    }

    pub(super) fn record_departure(&mut self, age: Duration) {
        self.by_age[get_class(age)].departure_count += 1.0;
        self.total.departure_count += 1.0;
    }

    /// Returns the rate at which tabs of `age` depart, over that of all tabs.
    pub(super) fn estimate_departure_ratio(&self, age: Duration) -> f32 {
        let Observations { online_s, departure_count } = self.by_age[get_class(age)];
        let expected_count = self.total.departure_count * online_s / self.total.online_s.max(1.0);
        ((departure_count + PRIOR_DEPARTURE_COUNT) / (expected_count + PRIOR_DEPARTURE_COUNT))
            as f32
    }

    /// Returns the mean and the median length of a visit, once enough have ended.
    pub(super) fn estimate_lengths_s(&self) -> Option<[u64; 2]> {
        // A visit reaches the median when its departure rate, summed over its ages, reaches ln 2.
        let mut remaining = std::f64::consts::LN_2;
        let median_s = (0..).zip(self.by_age).find_map(|(class, observations)| {
            let class_s = f64::from(1u32 << class);
            let rate = observations.departure_count / observations.online_s.max(1.0);
            remaining -= rate * class_s;
            (remaining <= 0.0).then(|| 2.0 * class_s - 1.0 + remaining / rate)
        })?;
        let mean_s = self.total.online_s / self.total.departure_count;
        (self.total.departure_count >= PRIOR_DEPARTURE_COUNT)
            .then_some([mean_s as u64, median_s as u64])
    }
}

fn get_class(age: Duration) -> usize {
    ((age.as_secs() + 1).ilog2() as usize).min(CLASS_COUNT - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Observes 1,000 visits whose lengths are the quantiles of a Weibull distribution.
    fn observe_visits(scale_s: f64, shape: f64) -> Visits {
        let lengths = Vec::from_iter((0..1000).map(|index| {
            let length_s = scale_s * (-((f64::from(index) + 0.5) / 1000.0).ln()).powf(1.0 / shape);
            Duration::from_secs_f64(length_s)
        }));
        let mut visits = Visits::default();
        let ages = lengths
            .iter()
            .flat_map(|length| (0..length.as_secs_f64().round() as u64).map(Duration::from_secs));
        visits.record_presence(Duration::from_secs(1), ages);
        lengths.into_iter().for_each(|length| visits.record_departure(length));
        visits
    }

    #[test]
    fn age_predicts_departures_only_if_lengths_have_a_heavy_tail() {
        let get_ratios = |visits: Visits| {
            [10, 1500].map(|age_s| visits.estimate_departure_ratio(Duration::from_secs(age_s)))
        };
        let [young, old] = get_ratios(observe_visits(150.0, 0.5));
        assert!(young > 2.0 && old < 0.5, "{young} and {old}");
        let ratios = get_ratios(observe_visits(300.0, 1.0));
        assert!(ratios.iter().all(|ratio| (0.9..1.1).contains(ratio)), "{ratios:?}");
    }

    #[test]
    fn estimates_the_mean_and_the_median_length() {
        assert_eq!(Visits::default().estimate_lengths_s(), None);
        let [mean_s, median_s] = observe_visits(150.0, 0.5).estimate_lengths_s().unwrap();
        assert!(mean_s.abs_diff(300) < 10 && median_s.abs_diff(72) < 5, "{mean_s} and {median_s}");
    }
}
