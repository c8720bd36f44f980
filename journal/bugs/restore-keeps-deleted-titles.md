# After a restore that ended on its backup, deleted titles were never purged

**Found by** an independent model-run test, as a lead.

**Symptom.** By reading: after `--replace-operator` they counted against their members' retention limits until
`collect-unknown`, which the manual did not name for that case.

**Cause.** Every backup got the hold against a lost undeletion, although the archives had shown that it lacked no
command.

**Fix.** Only `--backup-only` and `--without-archive` set that hold.

**Cost.** None.

**Test.** `deleted_titles_await_collection_only_if_no_archive_confirms_the_backup`.
