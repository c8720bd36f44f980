# An archive that was seeded with a copy shared the original's identity

**Found by** a model-run review, and confirmed by a test on real processes.

**Symptom.** A second archive started on an incomplete copy of the first one's directory. Routers counted one archive, whose
sessions the two processes took from each other, so `unarchived_pack_count` described only the one that was registered.

**Cause.** The identity is a file in the store, and nothing told two processes with one key apart.

**Fix.** Each poll has its process's start time and a sequence number, and the answer names the latest poll of another
process with that key. A node that sees three polls of an earlier process deletes its `identity` file, and continues with its
packs as a second archive. In a bucket it exits with the cause instead, because two nodes on one prefix look the same and
must not count twice. Recognizing a copy by its inodes was rejected: it misses cloned volumes, and a copy of a retired
archive would escape the list of retired keys in a restore.

**Cost.** One field and one header in wire version 3. If a store is moved by a copy and both nodes run for a while, the
stopped one needs `archives retire`.

**Limit.** The nodes share the key for those three polls, of which each takes up to 3 s.

**Test.** `archive_identity::copy_of_a_running_archive_becomes_a_second_archive`.
