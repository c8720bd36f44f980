//! Divides a busy router's time among the phases of a step.
//!
//! With a fixed budget per step, a phase would starve whenever another one is slow, as a tick is
//! after a mass departure. So a phase that left work undone gets half as long as the others took.

use std::time::{Duration, Instant};

/// Bounds the budget after a pause of the process.
const MAX_BUDGET: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct TimeShare {
    /// When the phase last stopped with work left.
    interrupted_at: Option<Instant>,
    deadline: Option<Instant>,
}

impl TimeShare {
    /// Returns whether the phase, which has work, may continue in this step.
    pub(crate) fn has_time(&mut self, now: Instant, min_budget: Duration) -> bool {
        let deadline = *self.deadline.get_or_insert_with(|| {
            let others = self.interrupted_at.take().map_or(Duration::ZERO, |time| now - time);
            now + (others / 2).clamp(min_budget, MAX_BUDGET)
        });
        if now >= deadline {
            self.interrupted_at.get_or_insert(now);
        }
        now < deadline
    }

    pub(crate) fn start_step(&mut self) {
        self.deadline = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interrupted_phase_gets_half_of_the_time_that_the_others_took() {
        let (mut share, start) = (TimeShare::default(), Instant::now());
        let mut run_phase = |start_ms: u64| {
            share.start_step();
            let has_time = |time_ms: &u64| {
                share.has_time(start + Duration::from_millis(*time_ms), Duration::from_millis(1))
            };
            (start_ms..).take_while(has_time).count()
        };
        assert_eq!([run_phase(0), run_phase(41), run_phase(61), run_phase(9000)], [1, 20, 1, 50]);
    }
}
