# `undelete` called a title dead that parity was restoring

**Found by** an independent model-run test of the core.

**Symptom.** After one bit flipped on the only archive, `undelete` failed after 11 s. The title was `safe` 12 s later.

**Cause.** A repair awaited only parity and the packs that its source shares. It abandoned any other at the second
report of its absence.

**Fix.** It awaits every lost pack that the rest of its stripe determines. That also covers tracks from other files in a
repair by `upload`.

**Remaining.** The wait ends after 5 minutes, as for any other pack.

**Cost.** If the reconstruction fails, the error comes after 5 minutes instead of 10 s.

**Tests.** Simulated: `undeletion_waits_for_a_pack_that_parity_restores`.
