//! The outages that checks observe while the routers have no leader.
//!
//! An outage is a run of observed failures. A failed read is repeated until it succeeds, so no
//! failure is assumed between two checks. The reads are samples, so an outage counts for all titles.

use std::collections::{BTreeMap, BTreeSet};

use blindcast_format::{SegmentIndex, TitleId};

use crate::{
    cluster::{Answer, MAX_CONCURRENT_REQUEST_COUNT, MIN_OUTAGE_DURATION},
    error::ApiResult,
    revision::RevisionId,
};

/// Consecutive failures of one read.
struct FailureRun {
    /// Each repetition reads this segment, because another could be in an intact pack.
    segment: SegmentIndex,
    start_s: u64,
    /// The time of the latest question that failed.
    latest_s: u64,
}

/// The revisions whose latest read has failed: at most as many as can be repeated at once.
#[derive(Default)]
pub(crate) struct FailedReads(BTreeMap<(TitleId, RevisionId), FailureRun>);

impl FailedReads {
    pub(crate) fn list_titles(&self) -> BTreeSet<TitleId> {
        self.0.keys().map(|(title_id, _)| *title_id).collect()
    }

    pub(crate) fn find_segment(&self, key: (TitleId, RevisionId)) -> Option<SegmentIndex> {
        self.0.get(&key).map(|run| run.segment)
    }

    /// Records the `answers` about all revisions in use of a title. `silence_start_s` is the time
    /// of the first unanswered question directly before them, from which a new run counts.
    pub(crate) fn record_check(
        &mut self,
        title_id: TitleId,
        answers: &[(RevisionId, &ApiResult<Answer>)],
        question_s: u64,
        silence_start_s: Option<u64>,
    ) {
        // This also ends the runs of revisions that have gone out of use.
        let title_keys = (title_id, 0)..=(title_id, RevisionId::MAX);
        let previous = BTreeMap::from_iter(self.0.extract_if(title_keys, |_, _| true));
        for &(revision_id, answer) in answers {
            let key = (title_id, revision_id);
            let (segment, start_s) = match (answer, previous.get(&key)) {
                (Ok(Answer::Undelivered(_)) | Err(_), Some(run)) => (run.segment, run.start_s),
                (Ok(Answer::Undelivered(segment)), None)
                    if self.list_titles().len() < MAX_CONCURRENT_REQUEST_COUNT =>
                {
                    (*segment, silence_start_s.unwrap_or(question_s))
                }
                _ => continue,
            };
            self.0.insert(key, FailureRun { segment, start_s, latest_s: question_s });
        }
    }

    /// Returns the earliest start of a run that has lasted longer than a failover.
    pub(crate) fn find_outage_start(&self) -> Option<u64> {
        let min_duration_s = MIN_OUTAGE_DURATION.as_secs();
        let runs = self.0.values().filter(|run| run.latest_s >= run.start_s + min_duration_s);
        runs.map(|run| run.start_s).min()
    }
}
