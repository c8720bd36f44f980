# Viewers did not remember the cluster's routers

**Found by** an independent model-run test of the command line.

**Symptom.** With one configured router down, `download` failed although it had met the other two.

**Cause.** Only the owner's commands stored the list.

**Fix.** Opening a title stores it, unless `--router` was given.

**Cost.** A viewer's configuration gets a `client.toml.state` directory.

**Test.** `viewer_remembers_the_routers_of_the_cluster`.
