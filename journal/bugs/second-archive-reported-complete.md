# An empty second archive was reported as complete

Found by an independent model-run test of storage. The manual's check passed with 0 of 43 packs on the new archive, and
retiring the old one lost the title.

Cause: `archived_pack_count` counted the packs that any archive had, and `archives retire` checked nothing.

Fix: it counts the packs that every connected archive has. `archives list` shows each online archive's packs and sole
copies, deleted titles included, and `archives retire` needs `--force` while there are sole copies.

Cost: `archives list` visits every pack of each archive on the router's core thread.

Test: `eviction::pack_counts_as_archived_once_every_online_archive_has_it`. The refusal of `archives retire` has no
test.
