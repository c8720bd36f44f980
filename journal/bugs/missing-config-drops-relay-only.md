# A mistyped `--config` dropped `relay_only`

**Found by** an independent model-run test of open leads.

**Symptom.** With `--router`, a missing file was ignored, and three volunteers saw the viewer's address.

**Cause.** Any path that did not exist counted as the optional default file.

**Fix.** Only the default file is optional, and only if it is not found; a dangling link or an unreadable directory is
an error.

The first version broke `blindcast cluster` when `BLINDCAST_CONFIG` named the file that the cluster had yet to write,
because its storefront inherited the variable. Nodes do not inherit it.

**Cost.** A script that names a missing file together with `--router` fails.

**Test.** `given_routers_replace_only_the_routers_of_the_file`.
