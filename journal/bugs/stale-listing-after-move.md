# A bucket archive on another machine restored a short log

**Found by** a model's review of [an earlier fix](stale-listing-truncates-restore.md).

**Symptom.** A node that started on another machine within its bucket's listing delay took a stale listing for its log.

**Cause.** Only a file on the former machine named the last confirmed file.

**Fix.** A starting node writes an empty file with a random name, and accepts only a listing that has it. A head object
was rejected: it doubles the writes of every command, and several providers allow only one write a second to one name.

**Cost.** One write and one deletion for each start, which waits for the listing's delay.

**Limit.** A listing that shows a later write before an earlier one passes, and so does that of a store which refuses the
write. A read-only bucket must still supply a restore.

**Test.** `first_start_on_a_machine_waits_for_a_delayed_listing`.
