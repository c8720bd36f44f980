# A restore chose between two logs by their length

**Found by** an independent model-run test of the operator's tools.

**How it showed:** A rolled-back router's backup, a lagging archive (restore-prefers-lagging-archive) or a retired one
(restore-adopts-discarded-log) won if its index was higher. The right archive then overwrote its files: a saved title
was gone and a revoked link played (3 of 3 or more each).

**Cause:** `includes_position` compared history and index only.

**Fix:** A position names its last command by random term ID and index, and the catalog keeps the last index of every
term. Commands that routers issue again by themselves do not count, so a rolled-back backup without new commands yields
to the archive. A restore replaces its catalog only with one that includes it, or that has retired its source. Otherwise
`/ready` names both and the command that keeps each. No archive is fed during a conflict or a comparison. The options of
a restore are commands of a term of their own, so no older backup includes them.

**Cost:** File names grow by up to 66 characters; those without a term keep their form. A segment ends at the last
applied entry, whose position alone the catalog knows, so a backlog of over 64 MB becomes a snapshot. Logs from before
the first term are still compared by index.

**Test:** `rollbacks::restore_names_a_backup_that_forks_from_the_archive_and_changes_neither`,
`restore_names_two_forked_archives_and_keeps_the_chosen_one`, `discarded_log_shares_no_serial_and_no_restore_adopts_it`
and `random_rollbacks_and_restores_lose_no_confirmed_command`.
