# `archives list` kept a moved store's former location

**Found by** a model-run review, and confirmed by a test on real processes.

**Symptom.** After a store was moved, commands and the dashboard named it by a path where it no longer was, or where another
archive is.

**Cause.** Routers recorded the name only at the enrollment.

**Fix.** A poll with another name renames the archive. That waits until no conflict or comparison is open, so that it adds no
command to a rolled-back log, and it does not delay the answer.

**Cost.** One command for each move.

**Test.** `archive_identity::moved_store_is_listed_with_its_new_location`.
