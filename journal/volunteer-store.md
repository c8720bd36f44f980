# The store of tabs and archive nodes

## Problem

Three stores (a directory, a browser's OPFS and an S3 bucket) must agree on what "flushed and verified" means, survive a kill at
any moment, and never make an honest tab send corrupt bytes, for which routers exclude it. An idle native tab should stay under
12 MiB.

## Layout

| Option | Verdict |
| --- | --- |
| One appended file with an index | Fastest in OPFS for small writes, but needs compaction and a journal, and has no S3 equivalent |
| An embedded database | A second format for browsers and a third for buckets |
| One immutable file per pack, with serial, ID and length in its name | Chosen. A listing is the inventory, and the name authenticates every byte |

Neither alternative was built: a pack is megabytes, so the cost per file does not matter. The hash tree is stored in front of the
pack (0.4%), because otherwise a 16 KiB audit would hash 16 MB.

The plan was a disk store of its own beside an `object_store` archive. `LocalFileSystem::with_fsync` already writes a staging
file, flushes, renames and flushes the directory, so both use one implementation. The directory adds only a lock and the deletion
of staging files. `with_fsync` is off by default, which would have silently broken P1.

Every slice is verified again before it is sent. At over 6 GB/s that costs 0.2 ms per seek, and bit rot becomes ["damaged"](damaged-replicas.md) instead of
"liar". Tabs also verify every byte at start, so that a damaged pack is not counted again; an archive cannot, at 60 TB.

Without an access key, the S3 client falls back to a cloud's instance metadata service. The archive requires a key instead, so that
the operator's mistake gets an immediate message.

## Memory

RSS in MiB of an idle tab, before and after a 300 MiB upload to a cluster of 6 tabs:

| Build | Fresh: private + mapped code | After the upload: private |
| --- | --- | --- |
| First version | 2.5 + 18.7 | 80 to 126 |
| One glibc arena, `malloc_trim` every 10 s | 2.0 + 16.4 | 4.0 |
| The same, as `blindcast-tab` | 0.9 + 8.9 | 2.8 |

These are release builds without link-time optimization; [the manual](../docs/archive.md#memory) has the default build's figures.

With the default build the 12 MiB target is met only by a fresh `blindcast-tab` (10.3 MiB; 12.6 after work). `blindcast tab` was
measured at 15 to 22 MiB.

The wrong guess was that an idle tab's size is its heap. Almost all of it is code: the kernel maps 64 KiB around each fault, and a
tab's functions are scattered over a 39 MB binary. Dropping those mappings with `madvise` would lower the figure without freeing a
byte, so it was not done. A separate 9 MB program does need less page cache and 1.1 MiB less of relocated data.

The real leak was elsewhere, and the target would not have shown it: after a burst of copies, glibc kept one arena for each of 24
disk threads and had raised its trim threshold to two packs. The two allocator changes were measured only together.
