# `passphrase` left the secret in the clear behind a link

**Found by** an independent model-run test of the command line.

**Symptom.** With a symlinked `client.toml`, the link became a protected file and its target kept `root_secret`.

**Cause.** The atomic rename replaced the link.

**Fix.** The path is resolved before the write. A dangling link is an error, and so is a file with further hard links,
which a rename would leave unchanged.

**Cost.** None.

**Test.** `passphrase_protects_the_target_of_a_symbolic_link`.
