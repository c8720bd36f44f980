//! The routers that a peer knows, and when each may be tried again.

use std::time::Duration;

use blindcast_protocol::{RouterId, Timestamp};
use rand::{RngExt, rngs::StdRng};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct Candidate {
    pub(super) url: String,
    /// `None` until a view lists it.
    pub(super) router: Option<RouterId>,
    pub(super) is_live: bool,
    /// It was among the first to answer the survey.
    pub(super) is_near: bool,
    pub(super) retry_at: Timestamp,
    failure_count: u32,
}

#[derive(Debug, Default)]
pub(super) struct Candidates(Vec<Candidate>);

impl Candidates {
    pub(super) fn iter(&self) -> impl Iterator<Item = &Candidate> {
        self.0.iter()
    }

    fn find(&mut self, url: &str) -> Option<&mut Candidate> {
        self.0.iter_mut().find(|candidate| candidate.url == url)
    }

    pub(super) fn update(&mut self, url: String, router: Option<RouterId>, is_live: bool) {
        match self.find(&url) {
            Some(candidate) => (candidate.router, candidate.is_live) = (router, is_live),
            None => self.0.push(Candidate {
                url,
                router,
                is_live,
                is_near: false,
                retry_at: Timestamp::default(),
                failure_count: 0,
            }),
        }
    }

    pub(super) fn mark_near(&mut self, url: &str) {
        self.find(url).into_iter().for_each(|candidate| candidate.is_near = true);
    }

    /// Returns whether the survey found routers that are nearer than `url`.
    pub(super) fn is_distant(&self, url: &str) -> bool {
        let mut near = self.iter().filter(|candidate| candidate.is_near).peekable();
        near.peek().is_some() && near.all(|candidate| candidate.url != url)
    }

    /// `url` may be an alias, so it stays live only if the router's view lists it.
    pub(super) fn record_success(&mut self, url: &str) {
        if let Some(candidate) = self.find(url) {
            (candidate.failure_count, candidate.is_live) = (0, false);
        }
    }

    pub(super) fn record_failure(&mut self, now: Timestamp, url: &str, rng: &mut StdRng) {
        if let Some(candidate) = self.find(url) {
            let delay =
                (MIN_RETRY_DELAY * (1 << candidate.failure_count.min(8))).min(MAX_RETRY_DELAY);
            candidate.retry_at = now + delay.mul_f64(rng.random_range(0.5..1.0));
            candidate.failure_count += 1;
        }
    }
}
