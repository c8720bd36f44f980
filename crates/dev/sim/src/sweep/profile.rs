//! The profile of each seed.

use serde::Serialize;

/// The situation that a scenario provokes, on top of churn, seeks and router faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum FaultProfile {
    /// Devices reserve the same packs, or commit overlapping revisions, while routers fail.
    RacingUploads,
    /// A title is uploaded again just as the packs of its aborted upload are collected.
    LateCollection,
    /// Holders depart faster than a slow upload proceeds.
    LongUpload,
    /// Tabs return to a nearly full cluster, so coordinators with different views delete replicas.
    SurplusDeletion,
    /// The same, with tabs that claim replicas which they have discarded.
    FalseSurplus,
    /// Tabs corrupt, stall and discard, also as caches of a premiere. Routers send wrong proofs.
    DishonestTabs,
    /// Many tabs close or pause at once, and later register again.
    MassAbsence,
    /// A majority of the routers fails, or all of them do.
    QuorumLoss,
    /// A title is deleted and uploaded again, while tabs and routers that miss the deletion return.
    Reupload,
    /// Tabs leave until three replicas do not fit, so third replicas give way to second ones.
    SpaceExhaustion,
    /// Many tabs are absent, and the stripe is wide enough for tabs to share its reconstructions.
    WideStripe,
    /// Titles are saved and requested at once, while the catalogs of some routers lag.
    LaggingCatalog,
    /// Stores develop unreadable blocks, often in several replicas of one pack.
    DamagedReplicas,
    /// Most tabs close for good, behind archive nodes that are slow or killed.
    Archives,
    /// A link is revoked and a title is deleted while routers are split and clocks step.
    Withdrawals,
    /// Stores fail every read for a while, and wall clocks step by days.
    MachineFaults,
    /// Packet loss, NATs, jitter and distant regions, whose routers are split.
    WideAreaNetwork,
    /// A title is deleted and undeleted, while a catalog lags and an archive node restarts.
    Undeletion,
    /// Two routers lose the link between them and reach all others, while tabs close.
    CutLink,
    /// Many volunteers limit their downloads, while other tabs close.
    DownloadLimits,
    /// Tabs return again and again to a nearly full cluster with up to two archives.
    ReturningTabs,
    /// The same, and some of them bring valid proofs of replicas that they corrupt or have discarded.
    LyingReturns,
    /// Tabs return while one of two archives is destroyed, so that every pack needs a third replica.
    DestroyedArchive,
    /// Tabs return to a nearly full cluster that keeps three replicas beside two archives, one of which restarts.
    FullReplication,
    /// Edges relieve slow routers, send wrong proofs and are killed, while tabs close.
    Edges,
    /// Tabs return with spare replicas beside full ones.
    SpareReplicas,
    /// The same, and one household has most of the free space.
    Households,
    /// Some tabs of a nearly full cluster are near their daily limits.
    DailyLimits,
    /// The volume of one tab of a nearly full cluster becomes read-only.
    ReadOnlyStore,
    /// One of two archives, which are only sampled, loses the content of its records.
    DamagedArchive,
}

impl FaultProfile {
    /// The profile of each seed modulo the length, but for the exceptions in `from_seed`.
    pub const CYCLE: [Self; 16] = [
        Self::RacingUploads,
        Self::LateCollection,
        Self::LongUpload,
        Self::SurplusDeletion,
        Self::FalseSurplus,
        Self::DishonestTabs,
        Self::MassAbsence,
        Self::QuorumLoss,
        Self::RacingUploads,
        Self::Reupload,
        Self::LongUpload,
        Self::SpaceExhaustion,
        Self::FalseSurplus,
        Self::DishonestTabs,
        Self::WideStripe,
        Self::QuorumLoss,
    ];

    /// The cycles that replace [`Self::CYCLE`], each with its first seed, in ascending order.
    pub const LATER_CYCLES: [(u64, &[Self]); 4] = [
        (4_000_000_000, &[Self::Undeletion, Self::CutLink, Self::DownloadLimits]),
        (4_200_000_000, &[Self::ReturningTabs, Self::LyingReturns, Self::DestroyedArchive]),
        (4_250_000_000, &[Self::FullReplication, Self::Edges]),
        (4_280_000_000, &Self::SPACE_CYCLE),
    ];

    /// The profiles that size their uploads by the reported headroom, and so have no scenario file.
    pub const SPACE_CYCLE: [Self; 5] = [
        Self::SpareReplicas,
        Self::Households,
        Self::DailyLimits,
        Self::ReadOnlyStore,
        Self::DamagedArchive,
    ];

    pub fn has_scenario(self) -> bool {
        !Self::SPACE_CYCLE.contains(&self)
    }

    pub fn from_seed(seed: u64) -> Self {
        if let Some((start, cycle)) = Self::LATER_CYCLES.iter().rfind(|(start, _)| *start <= seed) {
            return cycle[((seed - start) % cycle.len() as u64) as usize];
        }
        let length = Self::CYCLE.len() as u64;
        // The first three cycles are regression tests, so they keep their scenarios.
        match (seed / length, seed % length) {
            (3.., 8) => Self::LaggingCatalog,
            (3.., 10) => Self::DamagedReplicas,
            (cycle @ 3.., 12) => [Self::Archives, Self::Withdrawals][cycle as usize % 2],
            (cycle @ 3.., 13) => [Self::MachineFaults, Self::WideAreaNetwork][cycle as usize % 2],
            (_, index) => Self::CYCLE[index as usize],
        }
    }
}
