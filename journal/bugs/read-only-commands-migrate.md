# `catalog backup --config-file` wrote to the data directory

**Found by** an independent model-run test of upgrades and buckets.

**How it showed:** It marked a 0.1.0 log with the new version, which stranded that router (4 of 4). It failed on a full
or read-only disk (backup-needs-writable-disk), and omitted entries that a follower had stored but not applied
(backup-omits-logged-commands).

**Cause:** It opened the store as a starting router does, and copied only the applied catalog.

**Fix:** It opens both files through a backend that keeps writes in memory (`store/overlay.rs`), because redb writes at
every open. There it applies the entries that continue the catalog. A damaged log costs only those, with a warning. A
router that starts on a full disk waits for space and names the cause.

**Cost:** The backup may include a command that was never confirmed. A router that starts on a full disk serves nothing
until it can write.

**Test:** `restore::backup_of_a_stopped_router_changes_no_file_and_has_the_unapplied_entries` and
`machine_faults::router_that_starts_on_a_full_disk_waits_for_space`.
