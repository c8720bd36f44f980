//! Three routers and three archives, their faults, and the steps of a running cluster.

use std::collections::BTreeSet;

use blindcast_catalog::{
    CatalogNode, CatalogView, Cluster, Command, Comparison, Conflict, Head, MemoryCatalog,
    SavedSummary, Summary, TableSource, apply_entry, schema::Conflicts, table::ReadTables,
};
use blindcast_format::{ClusterId, PublicKey};
use blindcast_protocol::{RouterId, WallTime};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{Defect, Violation};

pub(crate) const ROUTER_COUNT: usize = 3;
/// Nodes from `ROUTER_COUNT` on are archives.
pub(crate) const NODE_COUNT: usize = 6;

pub(crate) fn get_key(node: usize) -> PublicKey {
    PublicKey([node as u8; 32])
}

fn to_catalog_node(node: usize) -> CatalogNode {
    match node {
        0..ROUTER_COUNT => CatalogNode::Router(RouterId(node as u16)),
        _ => CatalogNode::Archive(get_key(node)),
    }
}

#[derive(Clone, Default)]
pub(crate) struct CatalogCopy {
    pub(crate) catalog: MemoryCatalog,
    pub(crate) index: u64,
    /// The voters are the routers below this number.
    pub(crate) voter_count: usize,
    /// The times of its commands, which are unique.
    pub(crate) commands: BTreeSet<u64>,
}

impl CatalogCopy {
    pub(crate) fn read_summary(&self) -> Summary {
        self.catalog.read(|tables| Summary::read(tables, &[])).unwrap()
    }

    pub(crate) fn is_enrolled(&self, node: usize) -> bool {
        self.catalog.get_archive(get_key(node)).is_some_and(|archive| !archive.is_retired)
    }

    fn list_conflicts(&self) -> Vec<(CatalogNode, Conflict)> {
        self.catalog.read(|tables| tables.list_all::<Conflicts>()).unwrap()
    }

    fn is_serving(&self) -> bool {
        self.list_conflicts().is_empty() && self.catalog.list_uncompared_archives() == Some(vec![])
    }
}

#[derive(Default)]
pub(crate) struct Node {
    pub(crate) copy: CatalogCopy,
    /// The states to which a router can be rolled back.
    earlier_copies: Vec<CatalogCopy>,
    pub(crate) is_proven: bool,
    leader: Option<usize>,
    pub(crate) was_retired: bool,
}

pub(crate) struct World {
    pub(crate) defect: Option<Defect>,
    pub(crate) rng: StdRng,
    pub(crate) nodes: [Node; NODE_COUNT],
    pub(crate) backups: Vec<CatalogCopy>,
    /// The operator's file, and the commands of the catalog that it describes.
    pub(crate) saved: Option<(SavedSummary, BTreeSet<u64>)>,
    now: u64,
    pub(crate) all_commands: BTreeSet<u64>,
    /// The commands that the operator has allowed to be overwritten.
    discarded_commands: BTreeSet<u64>,
    /// Those, and the ones that a catalog lacked when the operator excluded a node from it.
    pub(crate) abandoned_commands: BTreeSet<u64>,
    /// The commands that no router had at some election. A later snapshot can bring them back.
    vanished_commands: BTreeSet<u64>,
    pub(crate) has_confirmation: bool,
    pub(crate) events: Vec<(&'static str, usize)>,
}

impl World {
    pub(crate) fn new(seed: u64, defect: Option<Defect>) -> Self {
        let mut world = Self {
            defect,
            rng: StdRng::seed_from_u64(seed),
            nodes: Default::default(),
            backups: Vec::new(),
            saved: None,
            now: 0,
            all_commands: BTreeSet::new(),
            discarded_commands: BTreeSet::new(),
            abandoned_commands: BTreeSet::new(),
            vanished_commands: BTreeSet::new(),
            has_confirmation: false,
            events: Vec::new(),
        };
        let mut copy = CatalogCopy { voter_count: 1, ..Default::default() };
        let cluster = Cluster { id: ClusterId([0; 16]), operator: PublicKey([9; 32]) };
        world.apply_command(&mut copy, Command::SetCluster(cluster));
        world.begin_term(&mut copy, false);
        world.nodes[0] = Node::start_history(copy);
        world
    }

    pub(crate) fn apply_command(&mut self, copy: &mut CatalogCopy, command: Command) {
        self.now += 1;
        copy.index += 1;
        let (head, index, time) = (copy.read_summary().head, copy.index, WallTime(self.now));
        let applied =
            copy.catalog.write(|tables| apply_entry(tables, index, index, time, &command));
        applied.result.unwrap();
        if !command.is_bookkeeping() || copy.read_summary().head != head {
            copy.commands.insert(self.now);
            self.all_commands.insert(self.now);
        }
        if let Command::ExcludeArchive { .. } = command {
            self.abandoned_commands.extend(&self.all_commands - &copy.commands);
        }
    }

    pub(crate) fn begin_term(&mut self, copy: &mut CatalogCopy, is_rollback_possible: bool) {
        let term_id = self.rng.random();
        self.apply_command(
            copy,
            Command::BeginTerm { term_id, serial_gap: 0, is_rollback_possible },
        );
        self.apply_command(copy, Command::RecordSigningKey { key: PublicKey([8; 32]) });
    }

    pub(crate) fn run_step(&mut self) -> Result<(), Violation> {
        let router = self.rng.random_range(0..ROUTER_COUNT);
        let node = self.rng.random_range(0..NODE_COUNT);
        let leaders = Vec::from_iter((0..ROUTER_COUNT).filter(|router| self.has_quorum(*router)));
        match (self.rng.random_range(0..100), leaders.choose(&mut self.rng)) {
            (0..3, _) => self.reboot_router(router),
            (3..8, _) => self.roll_back_router(router),
            (8..11, _) => self.restore_cluster()?,
            (11..20, _) | (_, None) => self.elect_leader(router)?,
            (20..55, Some(&leader)) => self.compare_node(leader, node)?,
            (55..58, Some(&leader)) => self.backups.push(self.nodes[leader].copy.clone()),
            (58..66, Some(&leader)) => self.save_summary(leader),
            (_, Some(&leader)) => self.issue_command(leader, node)?,
        }
        Ok(())
    }

    fn list_followers(&self, leader: usize) -> Vec<usize> {
        (0..ROUTER_COUNT).filter(|router| self.nodes[*router].leader == Some(leader)).collect()
    }

    fn has_quorum(&self, leader: usize) -> bool {
        self.nodes[leader].leader == Some(leader)
            && has_majority(self.nodes[leader].copy.voter_count, &self.list_followers(leader))
    }

    fn set_leader(&mut self, router: usize, leader: Option<usize>) {
        for follower in self.list_followers(router) {
            self.nodes[follower].leader = None;
        }
        self.nodes[router].leader = leader;
    }

    fn reboot_router(&mut self, router: usize) {
        self.events.push(("reboot", router));
        self.set_leader(router, None);
        self.nodes[router].is_proven = false;
    }

    fn roll_back_router(&mut self, router: usize) {
        self.reboot_router(router);
        if let Some(copy) = self.nodes[router].earlier_copies.choose(&mut self.rng).cloned() {
            self.events.push(("rollback", router));
            self.nodes[router].copy = copy;
        }
    }

    fn compare_copy(&self, copy: &CatalogCopy, node: usize) -> Comparison {
        let (summary, other) = (copy.read_summary(), &self.nodes[node].copy);
        let compare = |head| summary.compare(to_catalog_node(node), head);
        let head = other.read_summary().head;
        match (self.defect, compare(head)) {
            (Some(Defect::IndexComparison), _) if other.index <= copy.index => Comparison::Included,
            (Some(Defect::ExclusionAllowsOverwriting), Comparison::Excluded) => {
                Comparison::Discarded
            }
            (Some(Defect::ExclusionWithoutTime), _) => compare(Head { time: WallTime(0), ..head }),
            (_, comparison) => comparison,
        }
    }

    fn replace_copy(&mut self, node: usize, copy: &CatalogCopy) -> Result<(), Violation> {
        let previous = std::mem::replace(&mut self.nodes[node].copy, copy.clone());
        let lost_commands = &previous.commands - &copy.commands;
        if !lost_commands.is_empty() {
            self.events.push(("overwrite", node));
        }
        self.nodes[node].earlier_copies.push(previous);
        check_invariant(lost_commands.is_subset(&self.discarded_commands), Violation::SilentLoss)
    }

    fn elect_leader(&mut self, router: usize) -> Result<(), Violation> {
        let mut copy = self.nodes[router].copy.clone();
        let mut answering = Vec::from_iter(0..ROUTER_COUNT);
        answering.retain(|other| *other == router || self.rng.random_bool(0.7));
        // A router that the candidate does not cover refuses its entries.
        answering.retain(|other| self.compare_copy(&copy, *other).is_covered());
        if router >= copy.voter_count || !has_majority(copy.voter_count, &answering) {
            return Ok(());
        }
        let proven = answering.iter().copied().filter(|other| self.nodes[*other].is_proven);
        let is_proven = has_majority(copy.voter_count, &Vec::from_iter(proven));
        let awaited_count = match self.defect {
            Some(Defect::StartWithVotersOnly) => copy.voter_count,
            _ => ROUTER_COUNT,
        };
        let is_confirmed =
            !is_proven && (0..awaited_count).any(|other| !answering.contains(&other));
        if is_confirmed && !self.rng.random_bool(0.15) {
            return Ok(());
        }
        self.has_confirmation |= is_confirmed;
        let routers = self.nodes[..ROUTER_COUNT].iter();
        let surviving = BTreeSet::from_iter(routers.flat_map(|node| &node.copy.commands).copied());
        self.vanished_commands.extend(&self.all_commands - &surviving);
        let is_current = surviving.difference(&copy.commands).all(|command| {
            self.discarded_commands.contains(command) || self.vanished_commands.contains(command)
        });
        self.events.push((if is_current { "election" } else { "wrong confirmation" }, router));
        check_invariant(is_current || self.has_confirmation, Violation::StaleLeader)?;
        self.begin_term(&mut copy, !is_proven);
        if is_confirmed {
            self.apply_command(&mut copy, Command::ConfirmHistory);
        }
        answering.iter().for_each(|other| self.set_leader(*other, None));
        for other in answering {
            (self.nodes[other].leader, self.nodes[other].is_proven) = (Some(router), true);
            self.replace_copy(other, &copy)?;
        }
        Ok(())
    }

    /// Commits on a random quorum of the leader's followers.
    fn commit_command(&mut self, leader: usize, command: Command) -> Result<(), Violation> {
        let mut copy = self.nodes[leader].copy.clone();
        self.apply_command(&mut copy, command);
        let followers = self.list_followers(leader);
        let mut quorum = followers.clone();
        quorum.retain(|router| *router == leader || self.rng.random_bool(0.6));
        let quorum = if has_majority(copy.voter_count, &quorum) { quorum } else { followers };
        quorum.into_iter().try_for_each(|router| self.replace_copy(router, &copy))
    }

    /// A router's first contact with the leader, or an archive's poll.
    fn compare_node(&mut self, leader: usize, node: usize) -> Result<(), Violation> {
        if node == leader {
            return Ok(());
        }
        let key = get_key(node);
        if node >= ROUTER_COUNT && self.nodes[leader].copy.catalog.get_archive(key).is_none() {
            self.commit_command(leader, Command::EnrollArchive { key, name: String::new() })?;
        }
        let comparison = self.compare_copy(&self.nodes[leader].copy, node);
        let missing = &self.nodes[node].copy.commands - &self.nodes[leader].copy.commands;
        let head = Some(self.nodes[node].copy.read_summary().head);
        let is_conflicting = comparison == Comparison::Conflicting;
        let conflict = is_conflicting.then_some(Conflict { head, is_authentic: true });
        let command = Command::RecordComparison { node: to_catalog_node(node), conflict };
        self.commit_command(leader, command)?;
        if is_conflicting {
            self.events.push(("conflict", node));
            return check_invariant(!missing.is_empty(), Violation::FalseConflict);
        }
        let copy = self.nodes[leader].copy.clone();
        if node < ROUTER_COUNT {
            self.set_leader(node, Some(leader));
            self.nodes[node].is_proven = true;
        } else {
            self.nodes[node].was_retired = !copy.is_enrolled(node);
        }
        // The overwriting that a defect allows does not wait for an enrollment.
        let is_fed = node < ROUTER_COUNT || (copy.is_enrolled(node) && copy.is_serving());
        if is_fed || self.defect == Some(Defect::ExclusionAllowsOverwriting) {
            if comparison.is_covered() {
                self.replace_copy(node, &copy)?;
            }
        } else if comparison == Comparison::Excluded {
            self.events.push(("suppressed conflict", node));
        }
        check_invariant(missing.is_subset(&self.abandoned_commands), Violation::MissedConflict)
    }

    fn save_summary(&mut self, leader: usize) {
        let copy = &self.nodes[leader].copy;
        let summary = copy.read_summary();
        if self.saved.as_ref().is_none_or(|(saved, _)| summary.supersedes(saved.head)) {
            let saved = SavedSummary {
                head: summary.head,
                history: Default::default(),
                retirements: summary.retirements,
            };
            self.saved = Some((saved, copy.commands.clone()));
        }
    }

    /// Commits a command of an owner or the operator, which may concern `node`.
    fn issue_command(&mut self, leader: usize, node: usize) -> Result<(), Violation> {
        let (copy, key) = (self.nodes[leader].copy.clone(), get_key(node));
        let head = self.nodes[node].copy.read_summary().head;
        let is_listed = copy.catalog.get_archive(key).is_some();
        let is_reported = (copy.list_conflicts().iter()).any(|(other, conflict)| {
            *other == to_catalog_node(node) && conflict.head == Some(head)
        });
        let (name, command) = match self.rng.random_range(0..10) {
            0..6 if is_reported => {
                let commands = &self.nodes[node].copy.commands - &copy.commands;
                self.discarded_commands.extend(&commands);
                self.abandoned_commands.extend(commands);
                ("discard", Command::DiscardHistory { position: head.position })
            }
            0 if is_listed => ("retirement", Command::RetireArchive { key }),
            1 | 6 if is_listed => match self.defect {
                Some(Defect::RepeatedRetirementIsIgnored) if !copy.is_enrolled(node) => {
                    ("exclusion", Command::RetireArchive { key })
                }
                _ => ("exclusion", Command::ExcludeArchive { key }),
            },
            2..6 if is_listed && !copy.is_enrolled(node) => {
                ("readmission", Command::AllowArchive { key })
            }
            7 if self.list_followers(leader).len() == ROUTER_COUNT => {
                self.nodes[leader].copy.voter_count = ROUTER_COUNT;
                // A membership change is a log entry, which each new voter has.
                self.commit_command(leader, Command::AllowRouter { id: RouterId(0) })?;
                let copy = self.nodes[leader].copy.clone();
                return (0..ROUTER_COUNT).try_for_each(|router| self.replace_copy(router, &copy));
            }
            _ if copy.is_serving() => ("write", Command::RevokeToken { digest: self.rng.random() }),
            _ => return Ok(()),
        };
        self.events.push((name, node));
        self.commit_command(leader, command)?;
        let is_resolved =
            self.compare_copy(&self.nodes[leader].copy, node) != Comparison::Conflicting;
        let is_resolution = matches!(name, "discard" | "exclusion");
        check_invariant(is_resolved || !is_resolution, Violation::IneffectiveResolution)
    }
}

impl Node {
    /// Returns the only router after a bootstrap or a restore, which count as proven.
    pub(crate) fn start_history(copy: CatalogCopy) -> Self {
        Self { copy: CatalogCopy { voter_count: 1, ..copy }, is_proven: true, ..Default::default() }
    }
}

fn has_majority(voter_count: usize, routers: &[usize]) -> bool {
    2 * routers.iter().filter(|router| **router < voter_count).count() > voter_count
}

pub(crate) fn check_invariant(is_valid: bool, violation: Violation) -> Result<(), Violation> {
    if is_valid { Ok(()) } else { Err(violation) }
}
