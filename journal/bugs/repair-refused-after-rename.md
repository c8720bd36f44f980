# The first command could not repair a renamed title

**Found by** an independent model-run test of the clients.

**Symptom.** After `edit --name Final`, the documented repair with `upload FILE --name Draft` was refused as a second
title (2 of 2).

**Cause.** `--name` was compared with the latest revision's name before any repair.

**Fix.** The repair runs first, and accepts its own revision's name too. A new revision still requires the latest name.

**Cost.** A wrong name is refused only after the saved packs have been confirmed.

**Test.** `first_command_repairs_a_title_that_was_renamed`.
