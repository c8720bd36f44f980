# A node could not start on a read-only volume

Found by an independent model-run test that followed earlier leads. An archive with the only copies exited with
"Read-only file system".

Cause: the store opened its lock file for writing, and deleted interrupted writes.

Fix: on `EROFS` it locks a read-only descriptor and deletes nothing. While the volume is read-only, the node offers no
space, and its health check names the cause.

Cost: none, except that a read-only NFS volume is not locked. The archive cannot copy the catalog meanwhile.

Test: `archive_starts_on_a_read_only_volume_and_serves_records_with_a_damaged_prefix`.
