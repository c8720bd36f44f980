//! A restore with random options, beside a random set of running archives.

use std::collections::{BTreeMap, BTreeSet};

use blindcast_catalog::{
    ArchiveAnswer, CatalogView, Command, Head, RestorePlan, RestoreSource, prepare_restored_catalog,
};
use blindcast_protocol::WallTime;
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{
    Defect, Violation,
    world::{CatalogCopy, NODE_COUNT, Node, ROUTER_COUNT, World, check_invariant, get_key},
};

impl World {
    fn create_plan(&mut self, has_backup: bool) -> RestorePlan {
        let mut saved_summary = self.saved.as_ref().map(|(saved, _)| saved.clone());
        match (self.defect, &mut saved_summary) {
            (Some(Defect::RestoreIgnoresSavedSummary), _) => saved_summary = None,
            (Some(Defect::SavedRetirementsNeverExpire), Some(saved)) => {
                saved.head = Head { time: WallTime(u64::MAX), ..saved.head.to_diverged() };
            }
            _ => {}
        }
        let skipped = (ROUTER_COUNT..NODE_COUNT).filter(|_| self.rng.random_bool(0.1));
        let skipped_archives = skipped.map(get_key).collect();
        let is_backup_sufficient = has_backup && self.rng.random_bool(0.3);
        RestorePlan { saved_summary, skipped_archives, is_backup_sufficient }
    }

    /// Answers the polls of `running` as a restored router does. Returns the copy on which it ends.
    fn choose_source(
        &self,
        plan: &RestorePlan,
        mut copy: CatalogCopy,
        running: &[usize],
    ) -> Option<CatalogCopy> {
        let summary = copy.read_summary();
        let mut source = RestoreSource { backup_head: summary.head, summary, archive: None };
        let mut answers: BTreeMap<_, ArchiveAnswer> = BTreeMap::new();
        // Each adoption makes the other archives worth another look.
        for &node in running.iter().cycle().take(running.len() * (running.len() + 1)) {
            let (key, archive) = (get_key(node), &self.nodes[node]);
            let summary = archive.copy.read_summary();
            let head = (!archive.copy.commands.is_empty()).then_some(summary.head);
            let answer = ArchiveAnswer { head, was_retired: archive.was_retired, refusal: None };
            let answer = answers.entry(key).or_insert(answer);
            if plan.needs_copy(&source, key, *answer) {
                answer.refusal = plan.check_adoption(&source, key, *answer, &summary).err();
                if answer.refusal.is_none() {
                    source = RestoreSource { summary, archive: Some(key), ..source };
                    copy = archive.copy.clone();
                    answers.values_mut().for_each(|answer| answer.refusal = None);
                }
            }
        }
        plan.check_completion(&source, &answers).ok().map(|()| copy)
    }

    pub(crate) fn restore_cluster(&mut self) -> Result<(), Violation> {
        let backup = self.backups.choose(&mut self.rng).cloned();
        let backup = backup.filter(|_| self.rng.random_bool(0.5));
        let plan = self.create_plan(backup.is_some());
        let mut running = Vec::from_iter(ROUTER_COUNT..NODE_COUNT);
        running.shuffle(&mut self.rng);
        running.retain(|_| self.rng.random_bool(0.8));
        let is_skipped = |node: &usize| plan.skipped_archives.contains(&get_key(*node));

        let Some(mut copy) =
            self.choose_source(&plan, backup.clone().unwrap_or_default(), &running)
        else {
            self.events.push(("waiting restore", 0));
            let is_complete = |node: &usize| {
                let Node { copy, was_retired, .. } = &self.nodes[*node];
                copy.is_enrolled(*node)
                    && !(*was_retired || is_skipped(node))
                    && self.all_commands.is_subset(&copy.commands)
            };
            let must_end =
                running.len() == NODE_COUNT - ROUTER_COUNT && running.iter().any(is_complete);
            return check_invariant(!must_end, Violation::EndlessRestore);
        };

        let mut expected = backup.map(|backup| backup.commands).unwrap_or_default();
        for node in (ROUTER_COUNT..NODE_COUNT).filter(|node| !is_skipped(node)) {
            let commands = &self.nodes[node].copy.commands;
            if running.contains(&node) || copy.is_enrolled(node) {
                expected.extend(commands);
            } else if let Some((saved, saved_commands)) = &self.saved
                && saved.retirements.get(&get_key(node)) == Some(&false)
                && !plan.is_backup_sufficient
            {
                expected.extend(commands & saved_commands);
            }
        }
        let missing: BTreeSet<_> = &expected - &copy.commands;
        check_invariant(missing.is_subset(&self.abandoned_commands), Violation::StaleRestore)?;

        let is_repeated = self.events.iter().any(|(name, _)| *name == "restore");
        self.events.push((if is_repeated { "repeated restore" } else { "restore" }, 0));
        copy.catalog.write(|tables| prepare_restored_catalog(tables, WallTime(0)));
        copy.index = 0;
        self.begin_term(&mut copy, false);
        for &key in &plan.skipped_archives {
            if copy.catalog.get_archive(key).is_none() {
                self.apply_command(&mut copy, Command::EnrollArchive { key, name: String::new() });
            }
            self.apply_command(&mut copy, Command::ExcludeArchive { key });
        }
        // The routers of the earlier history exit, and the operator moves their directories away.
        self.nodes[..ROUTER_COUNT].fill_with(Node::default);
        self.nodes[0] = Node::start_history(copy);
        self.has_confirmation = false;
        Ok(())
    }
}
