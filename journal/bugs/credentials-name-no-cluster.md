# Invitations and tokens worked on a second cluster

**Found by** an independent model-run test of leads from reading the code.

**How it showed:** A cluster that replaced a trial one accepted its used invitation and its revoked token (3 of 3).

**Cause:** `catalog bootstrap` reused `operator.toml`, while uses and revocations are recorded per catalog.

**Fix:** It refuses an existing file, so each cluster has its own key. Signing the cluster's ID would have ended the
tokens and invitations of 0.2.0, or left them unbound.

**Cost:** An operator file cannot be prepared before the bootstrap.

**Test:** `bootstrap_refuses_the_operator_file_of_another_cluster`.

**Also:** Clusters that already share a key still do, until a restore with `--replace-operator` and a new file. That
option accepts an existing file, because a restore can be repeated.
