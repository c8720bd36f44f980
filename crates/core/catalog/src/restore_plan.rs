//! The choice of a restore's source among a backup and the archive nodes' copies.
//!
//! A restore ends on a copy that covers every archive node that answers, once all have answered that
//! it or the operator's saved summary expects.

use std::collections::{BTreeMap, BTreeSet};

use blindcast_format::PublicKey;
use blindcast_protocol::WallTime;
use serde::{Deserialize, Serialize};

use crate::{CatalogNode, Comparison, Head, Summary};

/// The part of a [`Summary`] that the operator's machine keeps. An archive node that was stopped
/// knows neither of its retirement nor of its successors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedSummary {
    pub head: Head,
    /// The date of the cluster's history. It is 0 in the files of 0.4.0.
    #[serde(default)]
    pub history: WallTime,
    /// Whether each archive is retired.
    pub retirements: BTreeMap<PublicKey, bool>,
}

impl SavedSummary {
    /// Converts the list that 0.3.0 kept. Every catalog of schema version 5 supersedes it.
    pub fn from_retired_archives(keys: BTreeSet<PublicKey>) -> Self {
        let retirements = keys.into_iter().map(|key| (key, true)).collect();
        Self { head: Head::default().to_diverged(), history: WallTime::default(), retirements }
    }
}

/// What the operator has told a restore.
#[derive(Clone, Debug, Default)]
pub struct RestorePlan {
    pub saved_summary: Option<SavedSummary>,
    /// Archives that are excluded instead of awaited.
    pub skipped_archives: BTreeSet<PublicKey>,
    /// No archive is awaited but those that the source enrolls.
    pub is_backup_sufficient: bool,
}

/// The copy that a restore has adopted so far. The default is no copy.
#[derive(Clone, Debug, Default)]
pub struct RestoreSource {
    pub summary: Summary,
    /// The archive that supplied it, unless it is the backup.
    pub archive: Option<PublicKey>,
    /// Of the backup, which every adopted copy covers.
    pub backup_head: Head,
}

/// An archive node's answer to a restore.
#[derive(Clone, Copy, Debug)]
pub struct ArchiveAnswer {
    /// `None` if it has no copy.
    pub head: Option<Head>,
    /// A router has told it that it is retired.
    pub was_retired: bool,
    /// Why its copy did not replace the current source, once that has been read.
    pub refusal: Option<Refusal>,
}

/// Why an archive's copy does not replace the source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the restored catalog excludes that archive node")]
    Excluded,
    /// The operator may have given its commands up.
    #[error("that archive node was retired")]
    Retired,
    /// `other` supplied the source, and is `None` for the backup.
    #[error("the archived and the restored catalog each have commands that the other lacks")]
    Diverged { other: Option<PublicKey> },
}

/// Why a restore cannot end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreWait {
    /// The archive has not answered, or its copy has not been read.
    Archive(PublicKey),
    /// Like `Archive`, for one that only the saved summary expects.
    UnlistedArchive(PublicKey),
    /// The operator must choose between the source and the archive's copy.
    Choice(PublicKey, Refusal),
    /// No enrolled archive has answered, and a backup cannot show that none was enrolled after it.
    EnrolledArchive,
}

impl RestorePlan {
    /// Returns whether the copy of archive `key` must be read and given to [`Self::check_adoption`].
    pub fn needs_copy(
        &self,
        source: &RestoreSource,
        key: PublicKey,
        answer: ArchiveAnswer,
    ) -> bool {
        let head = answer.head.unwrap_or_default();
        let is_settled = match source.summary.compare(CatalogNode::Archive(key), head) {
            Comparison::Included | Comparison::Discarded => true,
            // A head without a time may follow a readmission, which only the copy shows.
            Comparison::Excluded => head.time != WallTime::default(),
            Comparison::Conflicting => false,
        };
        !is_settled && answer.refusal.is_none() && !self.skipped_archives.contains(&key)
    }

    /// Succeeds if `candidate`, the copy of archive `key`, replaces `source`.
    pub fn check_adoption(
        &self,
        source: &RestoreSource,
        key: PublicKey,
        answer: ArchiveAnswer,
        candidate: &Summary,
    ) -> Result<(), Refusal> {
        let covers_source = candidate.covers(source.summary.head);
        let head = answer.head.unwrap_or(candidate.head);
        if source.summary.compare(CatalogNode::Archive(key), head) == Comparison::Excluded {
            if !covers_source {
                return Err(Refusal::Excluded);
            }
            // A longer log without terms may be the excluded one, or continue the source.
            if !candidate.is_head_exact {
                return Err(Refusal::Diverged { other: source.archive });
            }
        }
        if !candidate.covers(source.backup_head) {
            return Err(Refusal::Diverged { other: None });
        }
        if answer.was_retired || self.is_retired_later(candidate, key) {
            return Err(Refusal::Retired);
        }
        let gives_up_supplier = source.archive.is_some_and(|other| {
            self.skipped_archives.contains(&other)
                || candidate.compare(CatalogNode::Archive(other), source.summary.head)
                    == Comparison::Excluded
        });
        if covers_source || gives_up_supplier {
            Ok(())
        } else {
            Err(Refusal::Diverged { other: source.archive })
        }
    }

    /// Succeeds if the restore may end on `source`.
    pub fn check_completion(
        &self,
        source: &RestoreSource,
        answers: &BTreeMap<PublicKey, ArchiveAnswer>,
    ) -> Result<(), RestoreWait> {
        let summary = &source.summary;
        let is_skipped = |key: &PublicKey| self.skipped_archives.contains(key);
        let is_retired = |key: &PublicKey| summary.retirements.get(key) == Some(&true);
        for (&key, &answer) in answers.iter().filter(|(key, _)| !is_skipped(key)) {
            match answer.refusal {
                None if self.needs_copy(source, key, answer) => {
                    return Err(RestoreWait::Archive(key));
                }
                None | Some(Refusal::Excluded) => {}
                Some(refusal) => return Err(RestoreWait::Choice(key, refusal)),
            }
        }
        let is_missing = |key: &PublicKey| !is_skipped(key) && !answers.contains_key(key);
        if let Some(key) =
            summary.retirements.keys().find(|key| !is_retired(key) && is_missing(key))
        {
            return Err(RestoreWait::Archive(*key));
        }
        if self.is_backup_sufficient {
            return Ok(());
        }
        // Each command that the source lacks is on one of these archives, or was never archived.
        if let Some(saved) = self.saved_summary.as_ref().filter(|saved| !summary.covers(saved.head))
        {
            for (&key, &is_retired_in_saved) in &saved.retirements {
                let is_given_up = (is_retired_in_saved && is_retired(&key))
                    || summary.compare(CatalogNode::Archive(key), saved.head)
                        == Comparison::Excluded;
                if !is_given_up && is_missing(&key) {
                    return Err(RestoreWait::UnlistedArchive(key));
                }
            }
        }
        let is_enrolled = |(key, answer): (&PublicKey, &ArchiveAnswer)| {
            answer.head.is_some()
                && !(answer.was_retired || is_skipped(key) || is_retired(key))
                && !self.is_retired_later(summary, *key)
        };
        if answers.iter().any(is_enrolled) { Ok(()) } else { Err(RestoreWait::EnrolledArchive) }
    }

    /// Returns whether the operator has seen archive `key` retired in a catalog after `summary`.
    fn is_retired_later(&self, summary: &Summary, key: PublicKey) -> bool {
        self.saved_summary.as_ref().is_some_and(|saved| {
            saved.retirements.get(&key) == Some(&true) && !summary.supersedes(saved.head)
        })
    }
}
