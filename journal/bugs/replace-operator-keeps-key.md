# `--replace-operator` could keep the leaked key

**Found by** a model's reading of the code, and confirmed with the test below.

**How it showed:** With an existing `--operator-file`, such as the default or that of an earlier replacement, the restore
reported a replacement and kept the key and its tokens. With a new path, the manual left the former key in
`/etc/blindcast/operator.toml`, which the backup timer reads.

**Cause:** The option accepts an existing file, because a restore can be repeated.

**Fix:** The restore refuses a key that is already the backup's operator key. Otherwise it says whether the file is new,
and names the timer's copy. The manual now moves the former file away, so that the new one takes its path.

**Cost:** None. Without a backup the command cannot compare the keys, and only says that the file existed.

**Test:** `restore::operator_is_not_replaced_with_the_key_that_the_backup_already_has`.
