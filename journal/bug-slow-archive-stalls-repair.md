# Copies to a slow archive delay repair (open)

**Found by** an independent model-run test of the core, on real processes.

**How it showed:** A new archive with a download limit of 1 Mbit/s copied a 32 MiB title from three tabs with 16 Mbit/s
uplinks. One tab closed beside three idle ones. After 77 s, all 13 packs still lacked a replica, and 5 in a later run.
Without the limit, repair took about 12 s.

**Cause:** A copy reserves a transfer on each of its sources, however slowly it reads. The archive's four copies took all
four transfers of each holder, and its next copy preceded the copies to tabs whenever one ended.

**Partial fix:** Coordinators count a source's transfers to archives separately, and those leave one transfer free. The same holds
for the expedited transfers of a last replica. Demanding two free transfers for a copy to an archive needs no separate
count, but was not built: continuous repair would then take each transfer that ends, and starve the archive.

**Cost:** A source sends one concurrent copy fewer to archives. Repair beside a slow archive may have only one transfer
per source. The transfer counts between routers have one more field.

**Test:** `archive::copies_to_a_slow_archive_do_not_stall_repair`. In that simulation, repair took 24 s with one router
and 36 s with three, and now takes 13 s with either.

**What remains:** On real processes and a heavily loaded machine, one run then took 29 s. In a second, 4 of 13 packs still
lacked a replica after 78 s. That has not been traced. One run without the fix also passed, in 37 s, so these runs show no
gain. The script is `tests/known-bugs/history/slow-archive-stalls-repair.py`.
