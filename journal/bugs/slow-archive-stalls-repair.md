# Copies to a slow archive delay repair

**Found by** an independent model-run test of the core, on real processes.

**How it showed:** A new archive with a download limit of 1 Mbit/s copied a 32 MiB title from three tabs with 16 Mbit/s
uplinks. One tab closed beside three idle ones. After 77 s, all 13 packs still lacked a replica, and 5 in a later run.
Without the limit, repair took about 12 s.

**Cause:** A copy reserves a transfer on each of its sources, however slowly it reads. The archive's four copies took all
four transfers of each holder, and its next copy preceded the copies to tabs whenever one ended.

**First fix:** Coordinators count a source's transfers to archives separately, and those leave one transfer free. The same holds
for the expedited transfers of a last replica. Demanding two free transfers for a copy to an archive needs no separate
count, but was not built: continuous repair would then take each transfer that ends, and starve the archive.

**Cost:** A source sends one concurrent copy fewer to archives. Repair beside a slow archive may have only one transfer
per source. The transfer counts between routers have one more field.

**Test:** `archive::copies_to_a_slow_archive_do_not_stall_repair`. In that simulation, repair took 24 s with one router
and 36 s with three, and now takes 13 s with either.

**Second cause:** The script still failed in 9 of 11 runs on a loaded machine. A trace of the directory's updates showed that repair
saturated the sources, which therefore lowered their `send_limit` from 4 to 3 after 8 s. The archive's three copies then were
all of their transfers. The limit is adjusted only by reads, and it did not rise again.

**Second fix:** Copies to archives count as at most `send_limit - 1` transfers, however many began under a higher limit.

**Cost:** A source may send one copy to a tab beyond its lowered limit.

**Test:** `archive::repair_continues_when_the_send_limit_falls_to_the_copies_of_a_slow_archive`. In that simulation, repair took
29 s and now takes 12 s. On real processes, it now took 14 to 16 s in 6 of 6 runs.
