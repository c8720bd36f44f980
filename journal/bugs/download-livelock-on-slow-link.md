# Downloads on a slow link kept almost nothing

**Found by** an independent model-run test of the command line.

**Symptom.** Three downloads of 8 MiB on 1.5 Mbit/s had kept nothing after 413 s and 72 MiB.

**Cause.** Each had two reads of 4 MiB in flight, which competed, were requested twice, and kept nothing when they
failed.

**Fix.** A download starts with one read of 256 KiB or one chunk. The length doubles after a read within 4 s and halves
after a slower one, and a slow link has one read in flight.

With it, the three downloads completed in 270 s and received 47 MiB for their 24 MiB, in one run on a shaped link.

**Cost.** A fast download takes four shorter reads to reach its full window.

**Test.** `bulk::tests::slow_link_has_one_short_read_in_flight`.
