# A second quarantine overwrote the files of the first

**Found by** a model-run reading of the code.

**Cause.** `quarantine_files` renamed `catalog.redb` to the fixed name `damaged-catalog.redb`, to bound the space that such files
take. The earlier file could be the only copy of confirmed commands.

**Fix.** Each quarantine moves the files to a new subdirectory `damaged-N`. They keep their names, so `catalog backup --config-file`
reads them once `data_directory` names that subdirectory.

**Cost.** A disk that keeps corrupting the catalog keeps one copy for each corruption, until the operator deletes them.

**Test.** `quarantine_keeps_the_files_of_every_earlier_one`.
