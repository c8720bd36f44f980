# `delete` trusted an archive's listing

Found by an independent model-run test of storage. With three damaged records on the archive, `delete` destroyed 42
intact replicas, and `undelete` failed for good.

Cause: the evidence was `archive_count > 0`, which is a listing of names and lengths.

Fix: an enrolled archive signs a receipt over the whole pack first. A failed receipt excludes its copy, which is then
refilled from the tabs.

Cost: an archive reads each deleted pack once. A coordinator has one receipt pending, because uploads share that queue,
so it frees at most ten packs per second.

Test: `retention::deletion_repairs_the_archive_before_it_takes_the_replicas`.
