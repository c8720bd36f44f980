# `keygen` replaced a secret

**Found by** an independent model-run test of the command line.

**Symptom.** `keygen --restore` waited at its prompt while `join` wrote the file, and then overwrote the enrolled
secret.

**Cause.** The check preceded the input, and the write was unconditional.

**Fix.** `keygen`, `join` and `passphrase` read the file again under a lock on its directory, and write only if it is
unchanged.

**Cost.** None.

**Test.** `keygen_keeps_a_secret_that_was_created_while_it_waited_for_input`.
