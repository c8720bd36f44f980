//! The outages that checks observe while the routers have no leader.
//!
//! An outage is a run of observed failures. A failed read is repeated until it succeeds, so no
//! failure is assumed between two checks. Nor is one assumed for another revision: while any read
//! fails, all titles with running rentals are checked. That round takes time, so an outage that it finds
//! is repaid from the first failure of the round, or from its revision's last success if that is later.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use blindcast_format::{SegmentIndex, TitleId};

use crate::{
    cluster::{Answer, MIN_OUTAGE_DURATION},
    error::ApiResult,
    revision::RevisionId,
};

/// Consecutive failures of one read.
struct FailureRun {
    /// Each repetition reads this segment, because another could be in an intact pack.
    segment: SegmentIndex,
    start_s: u64,
    /// The start of the time that an outage repays.
    repaid_from_s: u64,
    /// The time of the latest question that failed.
    latest_s: u64,
}

impl FailureRun {
    /// A shorter run is a failover.
    fn is_outage(&self) -> bool {
        self.latest_s >= self.start_s + MIN_OUTAGE_DURATION.as_secs()
    }
}

#[derive(Default)]
pub(crate) struct FailedReads {
    /// The revisions whose latest read has failed.
    runs: BTreeMap<(TitleId, RevisionId), FailureRun>,
    /// The time of the latest question that has succeeded, for the other revisions.
    success_times: BTreeMap<(TitleId, RevisionId), u64>,
    /// The times of outages that the database may lack. They outlast their runs.
    unsaved_outages: BTreeMap<(TitleId, RevisionId), Range<u64>>,
}

impl FailedReads {
    pub(crate) fn list_titles(&self) -> BTreeSet<TitleId> {
        self.runs.keys().map(|(title_id, _)| *title_id).collect()
    }

    /// Returns the titles with a run that is no outage yet. A gap in it could hide a success.
    pub(crate) fn list_undecided_titles(&self) -> BTreeSet<TitleId> {
        let runs = self.runs.iter().filter(|(_, run)| !run.is_outage());
        runs.map(|((title_id, _), _)| *title_id).collect()
    }

    /// Excludes from all runs the time before `time_s`, which has been compensated.
    pub(crate) fn restart_runs(&mut self, time_s: u64) {
        self.runs.values_mut().for_each(|run| (run.start_s, run.repaid_from_s) = (time_s, time_s));
    }

    pub(crate) fn find_segment(&self, key: (TitleId, RevisionId)) -> Option<SegmentIndex> {
        self.runs.get(&key).map(|run| run.segment)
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
        let previous = BTreeMap::from_iter(self.runs.extract_if(title_keys.clone(), |_, _| true));
        let success_times =
            BTreeMap::from_iter(self.success_times.extract_if(title_keys, |_, _| true));
        for &(revision_id, answer) in answers {
            let key = (title_id, revision_id);
            let run = match (answer, previous.get(&key)) {
                (Ok(Answer::Undelivered(_)) | Err(_), Some(run)) => {
                    FailureRun { latest_s: question_s, ..*run }
                }
                (&Ok(Answer::Undelivered(segment)), None) => {
                    let start_s = silence_start_s.unwrap_or(question_s);
                    let round_s = self.runs.values().map(|run| run.start_s).fold(start_s, u64::min);
                    let success_s = success_times.get(&key).copied().unwrap_or(start_s);
                    let repaid_from_s = round_s.max(success_s).min(start_s);
                    FailureRun { segment, start_s, repaid_from_s, latest_s: question_s }
                }
                (Ok(_), _) => {
                    self.success_times.insert(key, question_s);
                    continue;
                }
                (Err(_), None) => {
                    self.success_times.extend(success_times.get(&key).map(|time_s| (key, *time_s)));
                    continue;
                }
            };
            self.runs.insert(key, run);
            if let Some(start_s) = self.find_outage_start(key) {
                self.unsaved_outages.entry(key).or_insert(start_s..question_s).end = question_s;
            }
        }
    }

    pub(crate) fn find_unsaved_outage(&self, key: (TitleId, RevisionId)) -> Option<Range<u64>> {
        self.unsaved_outages.get(&key).cloned()
    }

    pub(crate) fn mark_outage_saved(&mut self, key: (TitleId, RevisionId)) {
        self.unsaved_outages.remove(&key);
    }

    pub(crate) fn find_outage_start(&self, key: (TitleId, RevisionId)) -> Option<u64> {
        self.runs.get(&key).filter(|run| run.is_outage()).map(|run| run.repaid_from_s)
    }
}
