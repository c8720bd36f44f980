//! A seeded simulation of the recovery rules, on real catalogs and with the product's comparison.
//!
//! Raft is atomic here: an election or a commit is one step on a random set of routers, which
//! stands for crashes and partitions. Each copy also carries the plain set of its commands, against
//! which every decision is checked. Clocks are correct, and signatures are not modeled.

mod restore;
mod world;

use world::World;

const SEED_COUNT: u64 = 1500;
const STEP_COUNT: usize = 200;

/// A deliberate breach of one rule, which the simulation must detect.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    /// A longer log replaces a shorter one.
    IndexComparison,
    /// A rebooted router awaits only the voters that its own catalog lists.
    StartWithVotersOnly,
    ExclusionAllowsOverwriting,
    /// An exclusion also hides the commands that follow it.
    ExclusionWithoutTime,
    /// The exclusion of an archive that is already retired is only a retirement.
    RepeatedRetirementIsIgnored,
    RestoreIgnoresSavedSummary,
    /// No catalog supersedes the saved retirements.
    SavedRetirementsNeverExpire,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Violation {
    /// A command was overwritten that the operator has not discarded.
    SilentLoss,
    /// A comparison hid a command that the operator has not given up.
    MissedConflict,
    /// A copy conflicts although the leader has all of its commands.
    FalseConflict,
    /// Without a confirmation, a new leader lacks a command that survives on a router.
    StaleLeader,
    /// A node still conflicts after its exclusion or the discarding of its commands.
    IneffectiveResolution,
    /// A restore ended without a command that an expected archive has.
    StaleRestore,
    /// A restore waits although an enrolled archive has every command.
    EndlessRestore,
}

fn run_seed(seed: u64, defect: Option<Defect>) -> (World, Result<(), Violation>) {
    let mut world = World::new(seed, defect);
    let result = (0..STEP_COUNT).try_for_each(|_| world.run_step());
    (world, result)
}

#[test]
fn rules_lose_no_command() {
    let mut counts = std::collections::BTreeMap::<_, usize>::new();
    for seed in 0..SEED_COUNT {
        let (world, result) = run_seed(seed, None);
        assert_eq!(result, Ok(()), "seed {seed}: {:?}", world.events);
        world.events.iter().for_each(|(name, _)| *counts.entry(*name).or_default() += 1);
    }
    println!("{counts:?}");
    for name in [
        "reboot",
        "rollback",
        "wrong confirmation",
        "conflict",
        "suppressed conflict",
        "overwrite",
        "retirement",
        "exclusion",
        "readmission",
        "repeated restore",
        "waiting restore",
    ] {
        assert!(counts.get(name) >= Some(&50), "too few events {name:?} in {counts:?}");
    }
}

#[test]
fn each_broken_rule_is_detected() {
    for (defect, expected) in [
        (Defect::IndexComparison, Violation::SilentLoss),
        (Defect::StartWithVotersOnly, Violation::StaleLeader),
        (Defect::ExclusionAllowsOverwriting, Violation::SilentLoss),
        (Defect::ExclusionWithoutTime, Violation::MissedConflict),
        (Defect::RepeatedRetirementIsIgnored, Violation::IneffectiveResolution),
        (Defect::RestoreIgnoresSavedSummary, Violation::StaleRestore),
        (Defect::SavedRetirementsNeverExpire, Violation::EndlessRestore),
    ] {
        let seed = (0..SEED_COUNT).find(|seed| run_seed(*seed, Some(defect)).1 == Err(expected));
        println!("{defect:?}: {expected:?} at seed {seed:?}");
        assert!(seed.is_some(), "{defect:?} causes no {expected:?}");
    }
}
