//! A piecewise linear factor of the rate of arrivals.

/// Pairs of a time in seconds and a ratio, in order of time. The ratio is constant outside them,
/// and 1 if there are none.
#[derive(Clone, Copy)]
pub(super) struct ArrivalCurve<'a>(pub(super) &'a [(f64, f64)]);

impl ArrivalCurve<'_> {
    pub(super) fn get_initial_ratio(self) -> f64 {
        self.0.first().map_or(1.0, |(_, ratio)| *ratio)
    }

    /// Returns the time after `now_s` at which the integral of the ratio reaches `delay_s`, which
    /// is infinite if it never does. This multiplies the rate of any process by the ratio.
    pub(super) fn scale_delay(self, now_s: f64, mut delay_s: f64) -> f64 {
        let (mut start_s, mut start_ratio) = (0.0, self.get_initial_ratio());
        for &(end_s, end_ratio) in self.0 {
            let from_s = now_s.max(start_s);
            if end_s > from_s {
                let slope = (end_ratio - start_ratio) / (end_s - start_s);
                let ratio = start_ratio + slope * (from_s - start_s);
                let integral = (ratio + end_ratio) / 2.0 * (end_s - from_s);
                if integral > delay_s {
                    let final_ratio = (ratio * ratio + 2.0 * slope * delay_s).max(0.0).sqrt();
                    return from_s - now_s + 2.0 * delay_s / (ratio + final_ratio);
                }
                delay_s -= integral;
            }
            (start_s, start_ratio) = (end_s, end_ratio);
        }
        (start_s - now_s).max(0.0) + delay_s / start_ratio
    }
}
