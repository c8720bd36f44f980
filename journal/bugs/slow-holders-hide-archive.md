# slow-holders-hide-archive

**Found by** an independent model-run test of seeks.

**Symptom.** When the fast holder went silent, a seek crawled on two slow ones for 3.3 to 4.5 s beside an idle archive.

**Cause.** Fallback sources were added only after 500 ms without any slice, which one block per 500 ms prevents.

**Fix.** A seek's fetch reports `Late` once, 500 ms after its deadline. A viewer then adds its fallback and faulty sources unless the pack
is hot, and a router adds them to its fill. No locate request is repeated, so routers get no more requests. The script's seeks took 731 to
1,335 ms on a busy machine.

**Cost.** See `holder-standby-never-read.md`.

**Tests.** `viewing/late_seeks.rs` (simulated): `slow_holders_do_not_hide_the_archive`.
