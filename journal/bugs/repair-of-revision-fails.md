# A revision could not be repaired from its own source

**Found by** an independent model-run test of the command line, and of storage.

**Symptom.** A revision that changed one byte waited 5 minutes, was copied under new keys, and its link stayed dead.

**Cause.** It shared a pack with its predecessor, which also held a chunk that the source lacks, and a root had one
layout.

**Fix.** `RelocateRevision` moves the source's chunks out of abandoned packs, in the revision and its later edits. It
may use any saved pack of the title; undeletion numbers all revisions first for that reason. A title's state counts only
the packs that hold a leaf.

**Cost.** The wait of 5 minutes stays, and the new packs use quota. The lost packs stay in the cluster's count of
unavailable packs until the title is deleted.

**Test.** `repair::revision_that_shares_a_lost_pack_is_relocated`.
