//! Progress and remaining time of one stage of packaging.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

/// Below this share of a stage, the start-up of processes dominates the measured speed.
const MIN_MEASURED_RATIO: f64 = 0.01;

#[derive(Clone, Copy, Debug)]
pub struct PackagingProgress {
    /// `Analyzing`, then `Encoding` unless every stream is copied.
    pub stage: &'static str,
    /// Completed share of the stage, from 0 to 1, including the work of earlier runs.
    pub ratio: f64,
    /// Time until the end of the stage, at the speed of this run so far.
    pub remaining: Option<Duration>,
}

pub(crate) type ProgressCallback<'a> = &'a (dyn Fn(PackagingProgress) + Sync);

/// Sums the progress of concurrent steps, each weighted by its estimated CPU cost.
pub(crate) struct ProgressTracker<'a> {
    stage: &'static str,
    total_cost: f64,
    started_at: Instant,
    costs: Mutex<CompletedCosts>,
    report_progress: ProgressCallback<'a>,
}

#[derive(Default)]
struct CompletedCosts {
    measured: f64,
    resumed: f64,
}

impl<'a> ProgressTracker<'a> {
    pub(crate) fn new(
        stage: &'static str,
        total_cost: f64,
        report_progress: ProgressCallback<'a>,
    ) -> Self {
        let (started_at, costs) = (Instant::now(), Mutex::default());
        Self { stage, total_cost, started_at, costs, report_progress }
    }

    /// Calls `run` with a function that takes the step's completed share. The share that it does
    /// not report was done by an earlier run, and does not count towards the speed.
    pub(crate) fn track_step<T, E>(
        &self,
        cost: f64,
        run: impl FnOnce(&mut dyn FnMut(f64)) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut reported_ratio = 0.0;
        let output = run(&mut |ratio| {
            let ratio = ratio.min(1.0).max(reported_ratio);
            self.add_costs(cost * (ratio - reported_ratio), 0.0);
            reported_ratio = ratio;
        })?;
        self.add_costs(0.0, cost * (1.0 - reported_ratio));
        Ok(output)
    }

    fn add_costs(&self, measured: f64, resumed: f64) {
        let mut costs = self.costs.lock().expect("the callback does not panic");
        costs.measured += measured;
        costs.resumed += resumed;
        let ratio = ((costs.measured + costs.resumed) / self.total_cost).min(1.0);
        let cost_per_second = costs.measured / self.started_at.elapsed().as_secs_f64();
        let remaining_s = (1.0 - ratio) * self.total_cost / cost_per_second;
        let is_measured = costs.measured >= self.total_cost * MIN_MEASURED_RATIO;
        let remaining = Duration::try_from_secs_f64(remaining_s).ok().filter(|_| is_measured);
        (self.report_progress)(PackagingProgress { stage: self.stage, ratio, remaining });
    }
}
