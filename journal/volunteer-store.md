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

These are release builds without link-time optimization; [another entry](first-release-figures.md#a-native-tabs-memory) has the default build's figures.

The wrong guess was that an idle tab's size is its heap. Almost all of it is code: the kernel maps 64 KiB around each fault, and a
tab's functions are scattered over a 39 MB binary. Dropping those mappings with `madvise` would lower the figure without freeing a
byte, so it was not done. A separate 9 MB program does need less page cache and 1.1 MiB less of relocated data.

The real leak was elsewhere, and the target would not have shown it: after a burst of copies, glibc kept one arena for each of 24
disk threads and had raised its trim threshold to two packs. The two allocator changes were measured only together.

## The last megabytes of an idle tab

`blindcast tab` had 12 MiB of the main program's code mapped, 3.7 MiB of its read-only data and relocations, and 1.2 MiB of relocated
data. RSS in MiB of four tabs, 2 s after joining and 22 s after a 150 MiB upload and its download; each row includes those above it:

| Change | After joining | After the transfers |
| --- | --- | --- |
| None | 19.8 to 20.2 | 21.8 to 22.2 |
| `blindcast tab` executes `blindcast-tab` | 10.3 to 10.4 | 12.6 to 12.8 |
| One codegen unit per crate | 9.3 to 9.5 | 11.3 to 11.4 |
| The same, built again 20 minutes later with other changes to the tab | 9.8 to 11.6 | 12.1 to 12.3 |
| Half the UDP receive buffer; four start-up crates optimized for size (two runs) | 9.7 to 11.5 | 11.6 to 12.4 |

So the target is met by a tab that has only joined, and by most but not all tabs after traffic. The kernel maps nine tenths of the
6 MiB of code, whichever functions run, so what counts is the program's size, and the mapped part varies by 0.5 MiB between builds. A
third of that code is AWS-LC. The receive buffer's size made no difference to the CPU time of `--example throughput` (4.1 to 4.4 s
against 4.0 to 4.3 s).

| Not done | Why |
| --- | --- |
| A position-dependent executable (0.5 MiB) | A program that parses strangers' packets should keep address randomization |
| Packed relocations (0.3 MiB) | They need glibc 2.36 at run time |
| AWS-LC's small build | It drops the AVX-512 AES-GCM code on the data path |
| Fat link-time optimization | It cannot be set for one program, and is single-threaded for the 40 MB one |

## Private windows

Chromium keeps a private window's storage in memory, so the default limit took 5 GB of it. I expected the quota to reveal that.
It does not: `estimate()` and `webkitTemporaryStorage` both report 10 GiB in every kind of window. The cost of calls on a
synchronous access handle does, because in memory every call but `flush` goes to the browser process.

| 200 calls in Chromium 156 on a busy machine, ms | `getSize` | `flush` |
| --- | --- | --- |
| Private window | 112 | 0.1 |
| Profile on ext4 | 0.4 | 21 |
| Profile on tmpfs | 0.3 | 0.4 |

The time of `flush` alone cannot separate a private window from a fast disk, and that of `getSize` alone depends on the load.
The page uses their ratio. A wrong positive only limits the tab to 250 MB.

## Unmounted volumes and full disks

An empty mount point, an erased store and a new store look alike. Requiring an `init` command would break every documented
command line. `/etc/fstab` misses volumes that were mounted by hand. The node therefore remembers its mount point outside the
volume. When the identity file disappears, it leaves and opens the store again, which also takes the lock on a remounted volume.

A failed write used to lower the quota for good. Now the offer follows `statvfs`. Browsers report no true free space, so there a
failed write is the only signal, and each retry wastes the packs in flight; hence a backoff of up to 30 minutes.
