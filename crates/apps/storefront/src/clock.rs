//! Detects steps of the wall clock by comparing it with monotonic time.

/// Seconds by which the two clocks may drift apart between samples.
const STEP_TOLERANCE_S: i64 = 60;

/// Seconds for which the health check reports a step that has not been reversed.
const REPORT_DURATION_S: u64 = 3600;

#[derive(Clone, Copy)]
pub(crate) struct ClockSample {
    pub(crate) wall_s: u64,
    pub(crate) monotonic_s: u64,
    pub(crate) latest_rental_id: u64,
    pub(crate) loss_sequence: u64,
}

impl ClockSample {
    pub(crate) fn get_offset_s(self) -> i64 {
        self.wall_s as i64 - self.monotonic_s as i64
    }
}

/// A period in which the wall clock was behind, and which has just ended.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct ClockLag {
    pub(crate) lag_s: u64,
    /// The newest rental before the period.
    pub(crate) previous_rental_id: u64,
    /// The `loss_sequence` of the changes directly before the period.
    pub(crate) loss_sequence: u64,
    /// The highest value that the clock can have shown in the period.
    pub(crate) end_s: u64,
}

/// A period in which the wall clock was ahead, and which has just ended.
#[derive(Clone, Copy)]
pub(crate) struct ClockLead {
    /// The last sample before the period.
    pub(crate) before: ClockSample,
    /// The last sample within it.
    pub(crate) last: ClockSample,
}

#[derive(Default)]
pub(crate) struct ClockMonitor {
    latest: Option<ClockSample>,
    /// The last sample before the latest step, unless that step has been reversed.
    before_step: Option<ClockSample>,
}

impl ClockMonitor {
    fn record_sample(&mut self, sample: ClockSample) -> Option<ClockLag> {
        let previous = self.latest.replace(sample)?;
        let step_s = sample.get_offset_s() - previous.get_offset_s();
        if step_s.abs() <= STEP_TOLERANCE_S {
            return None;
        }
        tracing::warn!(step_s, "the wall clock has stepped");
        let reversed = (self.before_step.take()).filter(|before| {
            (sample.get_offset_s() - before.get_offset_s()).abs() <= STEP_TOLERANCE_S
        });
        self.before_step = reversed.is_none().then_some(previous);
        let lag_s = step_s.try_into().ok()?;
        Some(ClockLag {
            lag_s,
            previous_rental_id: reversed?.latest_rental_id,
            loss_sequence: reversed?.loss_sequence,
            end_s: sample.wall_s + 1 - lag_s,
        })
    }

    /// Like `record_sample`. If that ends a period in which the clock was ahead, also returns that.
    pub(crate) fn record_correction(
        &mut self,
        sample: ClockSample,
    ) -> (Option<ClockLag>, Option<ClockLead>) {
        let (samples, lag) = (self.before_step.zip(self.latest), self.record_sample(sample));
        let ended_lead = samples.filter(|_| self.before_step.is_none() && lag.is_none());
        (lag, ended_lead.map(|(before, last)| ClockLead { before, last }))
    }

    /// Returns the seconds of a recent step that has not been reversed.
    pub(crate) fn get_recent_step_s(&self) -> Option<i64> {
        let (before, latest) = (self.before_step?, self.latest?);
        (latest.monotonic_s - before.monotonic_s < REPORT_DURATION_S)
            .then(|| latest.get_offset_s() - before.get_offset_s())
    }
}

pub(crate) fn get_unix_seconds() -> u64 {
    blindcast_native::get_wall_time().to_unix_seconds()
}

pub(crate) fn get_unix_milliseconds() -> u64 {
    blindcast_native::get_wall_time().0 / 1000
}

/// Returns the Unix times of a calendar month in UTC, such as `2027-01`.
pub(crate) fn parse_month(text: &str) -> Result<std::ops::Range<u64>, &'static str> {
    const ERROR: &str = "expected a month such as 2027-01";
    let parse_day = |day| humantime::parse_rfc3339(&format!("{text}-{day:02}T00:00:00Z")).ok();
    let start = parse_day(1).and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    let day_count = (28..=31).rfind(|day| parse_day(*day).is_some()).ok_or(ERROR)?;
    let start_s = start.ok_or(ERROR)?.as_secs();
    Ok(start_s..start_s + day_count * 86_400)
}

pub(crate) fn format_month(time_s: u64) -> String {
    format_time(time_s)[.."2027-01".len()].into()
}

/// Formats a Unix time as RFC 3339, which ends with the year 9999.
pub(crate) fn format_time(time_s: u64) -> String {
    const YEAR_10000_S: u64 = 253_402_300_800;
    if time_s >= YEAR_10000_S {
        return "after 9999".into();
    }
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(time_s);
    humantime::format_rfc3339_seconds(time).to_string()
}

/// Formats the `start_at` of a lost interval, which is 0 if nothing shows the backup's age.
pub(crate) fn format_interval_start(start_s: u64) -> String {
    if start_s == 0 { "an unknown time".into() } else { format_time(start_s) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formats_times_on_both_sides_of_the_year_10000() {
        let texts = [253_402_300_799, 253_402_300_800].map(format_time);
        assert_eq!(texts, ["9999-12-31T23:59:59Z", "after 9999"]);
    }

    #[test]
    fn months_have_their_own_lengths() {
        let count_days = |text| parse_month(text).map(|times_s| times_s.count() / 86_400).ok();
        let day_counts = ["2027-02", "2028-02", "2027-04", "2027-12", "2027-13"].map(count_days);
        assert_eq!(day_counts, [Some(28), Some(29), Some(30), Some(31), None]);
    }

    #[test]
    fn only_a_reversed_step_forward_ends_a_lead() {
        let mut monitor = ClockMonitor::default();
        let starts_s = [5000, 9000, 9000, 5000, 2000, 5000].map(|wall_s| {
            let sample =
                ClockSample { wall_s, monotonic_s: 0, latest_rental_id: 0, loss_sequence: 0 };
            monitor.record_correction(sample).1.map(|lead| lead.before.wall_s)
        });
        assert_eq!(starts_s, [None, None, None, Some(5000), None, None]);
    }

    #[test]
    fn reports_a_step_until_it_is_reversed_and_returns_only_lags() {
        let mut monitor = ClockMonitor::default();
        let mut record_sample = |monotonic_s, offset_s: u64| {
            let sample = ClockSample {
                wall_s: monotonic_s + offset_s,
                monotonic_s,
                latest_rental_id: monotonic_s,
                loss_sequence: 2 * monotonic_s,
            };
            (monitor.record_sample(sample), monitor.get_recent_step_s())
        };
        assert_eq!(record_sample(1, 5000), (None, None));
        assert_eq!(record_sample(2, 9000), (None, Some(4000)));
        assert_eq!(record_sample(3, 5000), (None, None));
        assert_eq!(record_sample(4, 2000), (None, Some(-3000)));
        let lag = ClockLag { lag_s: 3000, previous_rental_id: 3, loss_sequence: 6, end_s: 2006 };
        assert_eq!(record_sample(5, 5000), (Some(lag), None));
    }
}
