# The manual's rehearsal sent the operator's commands to the running cluster

**Found by** an independent model-run test.

**Symptom.** `routers wait` passed for a rehearsal that had failed, and `archives retire` retired the running cluster's
archive.

**Cause.** The copy of `operator.toml` had the running cluster's `router_urls`, and a key that both clusters accept.

**Fix.** If `--operator-file` names another file than commands read without it, and that lacks the restored router,
`catalog restore` first replaces its `router_urls`. It writes [only that router's URL](rehearsal-copy-lists-production.md).
The usual file is never changed, since the backup timer reads it. A refusal would have broken the
documented steps.

**Cost.** A real restore on a new address, with an unusual path, must add the other routers' addresses to that file again. The
command prints both lists.

**Test.** `copy_of_the_operator_file_reaches_only_the_rehearsal`.
