# An interrupted `edit` left plaintext for good

**Found by** an independent model-run test of the command line.

**Symptom.** After Ctrl-C, the encoded dub stayed in `TMPDIR`, also 8 days later.

**Cause.** Temporary work directories had a name that the sweep does not match.

**Fix.** They have the prefix and the lock of the others, so a later command removes them after 7 idle days.

**Cost.** None.

**Test.** `temporary_directory_of_a_crashed_process_is_removed_once_it_is_idle`.
