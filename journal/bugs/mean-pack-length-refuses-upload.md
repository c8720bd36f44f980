# mean-pack-length-refuses-upload

**Found by** an independent model-run test of the core.

**Symptom.** Beside an archived catalog of long packs, an upload whose replicas took 65% of the quotas was admitted, and failed
midway with "no space".

**Cause.** The headroom counted every unarchived pack at the catalog's mean length, because the directory had no lengths.

**Fix.** The directory records the length of each pack that is added or leased, and keeps byte totals by the number of archives.
Admission, placement and the reported headroom all use them.

**Cost.** 4 bytes per pack on each router, and one catalog read per leased pack at its start.

**Test.** `upload_of_short_packs_fits_beside_an_archived_catalog_of_long_packs` in `crates/dev/sim/tests/durability/eviction.rs`.

[A later fix](restart-misjudges-pack-lengths.md) covers the packs that were saved before a router started.
