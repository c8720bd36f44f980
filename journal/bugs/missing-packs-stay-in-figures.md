# The volunteer page counted packs whose files were gone

Found by an independent model-run test of the volunteer page. It showed 9 packs and 26.3 MB for a store with 6 and 16.9 MB.

Cause: the figures included the packs with a read fault.

Fix: the figures omit those packs, and a notice gives their number and length.

Cost: none. Their bytes stay reserved within the disk limit, because an unreadable file may return.

Test: "the page does not count packs whose files are missing" in `volunteer-recovery.test.js`.
