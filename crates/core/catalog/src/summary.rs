//! The one comparison that decides which copy of the catalog survives.
//!
//! A copy is replaced only by one that has, or explicitly discards, each of its commands. Routers,
//! archive nodes and restores all ask [`Summary::compare`]. See `journal/catalog-recovery.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use blindcast_format::PublicKey;
use blindcast_protocol::{RouterId, WallTime, archive::LogPosition};
use serde::{Deserialize, Serialize};

use crate::{
    CommandPosition,
    former_retirements::list_former_exclusions,
    schema::{
        Archives, DiscardedTerms, ExcludedHistories, Exclusions, HeadTime, LastCommand, Terms,
    },
    table::{ReadTables, StorageResult},
};

/// A node that has a copy of the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CatalogNode {
    Router(RouterId),
    Archive(PublicKey),
}

impl fmt::Display for CatalogNode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Router(id) => write!(formatter, "router {}", id.0),
            Self::Archive(key) => write!(formatter, "archive node {key}"),
        }
    }
}

/// The last command of a copy, which identifies all of its commands. The default is an empty copy's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub position: CommandPosition,
    /// Increases with each command of a log. It is 0 before schema version 5.
    pub time: WallTime,
}

impl Head {
    /// A log from before schema version 4 has no terms, so its history counts as one term.
    pub fn from_log_position(log: &LogPosition) -> Self {
        let position = log.last_command.unwrap_or(log.get_end());
        Self { position, time: log.proof.get_head_time() }
    }

    /// Returns a head that no copy includes, for a log without terms whose entries are known to
    /// differ from those that others have under the same indexes.
    pub fn to_diverged(self) -> Self {
        let position = CommandPosition { term_id: !self.position.term_id, ..self.position };
        Self { position, ..self }
    }
}

/// What a catalog knows about the commands of another copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// It has all of them.
    Included,
    /// It lacks some, and the operator has allowed their overwriting.
    Discarded,
    /// It lacks some, and the operator has given up that node. The node's files stay.
    Excluded,
    Conflicting,
}

impl Comparison {
    /// Returns whether the catalog may replace the copy.
    pub fn is_covered(self) -> bool {
        matches!(self, Self::Included | Self::Discarded)
    }
}

/// The commands that a copy has, and those that it gives up.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    pub head: Head,
    /// False if `head` is only the length of a log without terms, which a diverged log can share.
    pub is_head_exact: bool,
    /// Whether each archive that the catalog lists is retired.
    pub retirements: BTreeMap<PublicKey, bool>,
    /// The last index of each term that the copy has.
    terms: BTreeMap<u64, u64>,
    discarded_terms: BTreeMap<u64, u64>,
    exclusions: BTreeMap<CatalogNode, WallTime>,
    excluded_histories: BTreeSet<(PublicKey, u64)>,
    /// Of the copy's own log.
    history: Option<u64>,
}

impl Summary {
    /// `log_ends` has the [`LogPosition::get_end`] of each log from which `tables` descend, oldest
    /// first. They locate the copies from before schema version 4.
    pub fn read(tables: &impl ReadTables, log_ends: &[CommandPosition]) -> StorageResult<Self> {
        let last_command = tables.get::<LastCommand>(&())?;
        let position = last_command.or(log_ends.last().copied()).unwrap_or_default();
        let archives = tables.list_all::<Archives>()?.into_iter();
        let exclusions = list_former_exclusions(tables)?.into_iter();
        let mut summary = Self {
            head: Head { position, time: tables.get::<HeadTime>(&())?.unwrap_or_default() },
            is_head_exact: last_command.is_some(),
            retirements: archives.map(|(key, archive)| (key, archive.is_retired)).collect(),
            terms: tables.list_all::<Terms>()?.into_iter().collect(),
            discarded_terms: tables.list_all::<DiscardedTerms>()?.into_iter().collect(),
            exclusions: exclusions.chain(tables.list_all::<Exclusions>()?).collect(),
            excluded_histories: (tables.list_all::<ExcludedHistories>()?.into_iter())
                .map(|(key, ())| key)
                .collect(),
            history: log_ends.last().map(|end| end.term_id),
        };
        log_ends.iter().for_each(|end| summary.add_position(*end));
        Ok(summary)
    }

    /// Counts the entries up to `position` as present, as a leader does for its unapplied ones.
    pub fn add_position(&mut self, position: CommandPosition) {
        let index = self.terms.entry(position.term_id).or_default();
        *index = position.index.max(*index);
    }

    /// Compares this catalog with the copy on `node`, which ends at `head`.
    pub fn compare(&self, node: CatalogNode, head: Head) -> Comparison {
        if reaches_head(&self.terms, head) {
            Comparison::Included
        } else if self.covers(head) {
            Comparison::Discarded
        // A copy with a later command has not been given up: it has a readmission or a restore.
        } else if self.exclusions.get(&node).is_some_and(|time| head.time < *time) {
            Comparison::Excluded
        } else {
            Comparison::Conflicting
        }
    }

    /// Like [`Self::compare`], for an archive whose log is known to be of `history`. What a restore
    /// has given up is then found without a clock.
    pub fn compare_archive(&self, key: PublicKey, head: Head, history: u64) -> Comparison {
        let node = CatalogNode::Archive(key);
        let was_skipped = self.exclusions.contains_key(&node)
            && self.excluded_histories.contains(&(key, history));
        // Before schema version 5, a restore gave up the logs of all retired archives.
        let was_skipped_v4 = head.time == WallTime::default()
            && self.retirements.get(&key) == Some(&true)
            && self.history != Some(history);
        match self.compare(node, head) {
            Comparison::Conflicting if was_skipped || was_skipped_v4 => Comparison::Excluded,
            comparison => comparison,
        }
    }

    /// Returns whether this catalog has or discards every command of the copy that ends at `head`.
    pub fn covers(&self, head: Head) -> bool {
        reaches_head(&self.terms, head) || reaches_head(&self.discarded_terms, head)
    }

    /// Returns whether this catalog has the operator's later choices. Unlike [`Self::covers`], that
    /// orders diverged copies too, and so never allows a replacement.
    pub fn supersedes(&self, head: Head) -> bool {
        self.covers(head) || head.time < self.head.time
    }
}

fn reaches_head(terms: &BTreeMap<u64, u64>, Head { position, .. }: Head) -> bool {
    position == CommandPosition::default() || terms.get(&position.term_id) >= Some(&position.index)
}
