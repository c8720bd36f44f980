//! How well a title is protected against loss.

use serde::{Deserialize, Serialize};

/// The state of a title's worst pack, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TitleState {
    /// Tabs hold it in as many failure domains as the `replication` setting requires.
    #[default]
    Safe,
    /// Fewer hold it, or parity can reconstruct it from tabs.
    Degraded,
    /// Reading it needs an archive node.
    ArchiveOnly,
    /// It needs damaged replicas, which repair has yet to restore or find insufficient.
    Damaged,
    /// The nodes that are online can neither serve nor reconstruct it, but an archive node is offline.
    ArchiveOffline,
    /// The same, with every enrolled archive node online.
    Lost,
}

impl TitleState {
    pub fn is_unreadable(self) -> bool {
        self >= Self::Damaged
    }

    /// Corrects a state that was derived without the damaged replicas. `classify_repaired` returns
    /// the state if those whose repair has not failed were whole.
    pub fn account_for_damage(self, classify_repaired: impl FnOnce() -> Self) -> Self {
        if self == Self::Lost { classify_repaired().max(Self::Damaged) } else { self }
    }

    /// Corrects a state that was derived from the online nodes alone.
    pub fn account_for_archives(self, is_archive_offline: bool) -> Self {
        if is_archive_offline { self.min(Self::ArchiveOffline) } else { self }
    }
}

impl std::fmt::Display for TitleState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(match self {
            Self::Safe => "safe",
            Self::Degraded => "degraded",
            Self::ArchiveOnly => "archive-only",
            Self::Damaged => "damaged",
            Self::ArchiveOffline => "archive-offline",
            Self::Lost => "lost",
        })
    }
}
