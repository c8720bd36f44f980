# Detecting a damaged catalog, and surviving a full disk

## Problem

One flipped bit in a page's row count hid rows from the router, from `catalog backup` and from `catalog restore`. redb stores a checksum of
each page, but verifies them only on request. The backup's hashes covered what had been read, not what had been written.

## Options

| Option | Misses |
| --- | --- |
| redb's integrity check at open | Damage that a later transaction copied into a new page with a new checksum; damage while the router runs; all backups and snapshots |
| A checksum in each row | A missing row, which was the fault. It also changes the stored rows |
| Row counts against the counters | Changed values, and tables without a counter, such as revocations |
| A sum of row hashes, updated with each write | Catalogs that were written before it existed, and the Raft log |

The router uses the sum, with redb's check at open for both files, and row counts for a catalog or backup that has no sum yet. The sum is
one row, so snapshots and backups carry it, and routers compare catalogs by exchanging 16 bytes. XXH3 suffices, because the adversary is a disk.
The cost is that a start reads the whole catalog twice.

A damaged router renames its files and starts as one with an empty disk, for which the admission rules already exist.

## Full disk

The router used to exit. Reopening in a loop would drop its sessions each time, and continuing is impossible, because redb refuses reads
after one failed write. The write is therefore repeated below redb: the writing thread waits, and readers do not notice. A failed flush
cannot be repeated, since the kernel may have dropped the pages. After that, or any other storage error, the router executes itself again
and waits for the directory. Restarting inside the process was rejected: every task and thread that holds the database must end first, and
one may be blocked on the disk.

## Evidence

Each of the three low bits of the row count was flipped in each of the 53 tree pages of the fixture's `routers/0/catalog.redb`, and
`catalog backup --config-file` was run on the result:

| Program | Backup unchanged | Wrong backup, no error | Panic or another error | "the catalog is damaged" |
| --- | --- | --- | --- | --- |
| f7a573d | 81 | 26 | 52 | 0 |
| With these checks | 81 | 0 | 0 | 78 |

With 4 million packs in a 1.3 GiB file (`full_index --segment-count 240`), a killed router was ready after 4.4 s, of which 3.2 s were
opening and verifying. That is one run of a development build, on a busy machine, with the file in memory.

On a full 32 MB tmpfs, a single router named the cause, served a download, and saved an upload once space was freed.
