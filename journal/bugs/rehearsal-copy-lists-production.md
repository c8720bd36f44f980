# A rehearsal's copy of `operator.toml` still listed running routers

**Found by** an independent model-run test of [an earlier fix](rehearsal-commands-reach-production.md).

**Symptom.** A takedown with that copy stopped a link of the running cluster.

**Cause.** `catalog restore` wrote the `router_urls` of `router.toml`, less those that the copy had. That kept every router that
the copy lacked: one added after the bootstrap, or all of them in a second rehearsal.

**Fix.** It writes only the restored router's own URL.

**Cost.** After a real restore on a new address with an unusual `--operator-file`, that file lists one router.

**Test.** `copy_of_the_operator_file_reaches_only_the_rehearsal`.
