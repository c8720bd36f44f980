//! Nearest-rank percentiles.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

/// Sorted samples.
pub struct Percentiles(Vec<f64>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Summary {
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

impl Display for Summary {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.0}/{:.0}/{:.0}", self.p50, self.p90, self.p99)
    }
}

impl Percentiles {
    pub fn new(samples: impl IntoIterator<Item = f64>) -> Self {
        let mut samples: Vec<f64> = samples.into_iter().collect();
        samples.sort_unstable_by(f64::total_cmp);
        Self(samples)
    }

    /// Returns the smallest sample that at least `quantile` of all do not exceed, or 0 if none.
    pub fn get(&self, quantile: f64) -> f64 {
        // The margin absorbs the rounding error of products such as 0.07 * 100.
        let rank = (quantile * self.0.len() as f64 - 1e-9).ceil() as usize;
        self.0.get(rank.saturating_sub(1)).copied().unwrap_or(0.0)
    }

    pub fn summarize(&self) -> Summary {
        Summary { p50: self.get(0.5), p90: self.get(0.9), p99: self.get(0.99), max: self.get(1.0) }
    }

    /// Returns points of the distribution: every percent, and every tenth in the last percent.
    pub fn list_quantiles(&self) -> Vec<(f64, f64)> {
        let thousandths = (0..990).step_by(10).chain(990..=1000);
        let quantiles = thousandths.map(|thousandth| f64::from(thousandth) / 1000.0);
        quantiles.map(|quantile| (quantile, self.get(quantile))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uses_nearest_rank() {
        let percentiles = Percentiles::new((1..=100).rev().map(f64::from));
        let actual = [0.0, 0.07, 0.5, 0.99, 0.999, 1.0].map(|quantile| percentiles.get(quantile));
        assert_eq!(actual, [1.0, 7.0, 50.0, 99.0, 100.0, 100.0]);
    }
}
