# The headroom exceeded what small tabs still took

**Found by** an independent model-run test of [the headroom's limit to distinct tabs](headroom-ignores-placement.md).

**Symptom.** On real processes with tabs of 5,000, 5,000 and 30 MiB and one directory archive, the headroom stayed at 28 MiB of packs, and the
third upload of 11 MiB was refused after 51 s. Simulated without an archive, two tabs of 200 packs and three of 20 showed 56 packs, and refused
the first upload of 42. With equal tabs, every simulated upload within the headroom was saved.

**Causes.** Beside one directory archive, a pack's first holder in the secret order keeps its replica, even if two other tabs have one. So a
third of all packs stay on the small tab, while the headroom credited every evictable byte to it. And placement may give two replicas of a pack
to small tabs, where the bound assumed one.

**Fix.** The headroom assumes that all tabs fill at the same rate, until fewer than three have space. So no tab counts for more than the third
largest, in quota and in free space. Evictions add only what remains of that quota after all kept replicas. Admission uses the same figure.

**Result** (simulated, one seed). Eight sets of 3 to 7 tabs, each with 0, 1 and 2 archives, took up to four successive uploads of up to 88% of
the headroom before parity. All were saved. With tabs of 1,000, 1,000 and 30 packs and one archive, the headroom fell from 28 to 21, 14 and 9 packs.

**Cost.** The headroom can be too low where one or two tabs hold most kept replicas. After a tab of 30 packs replaced one of three large tabs
with a catalog of 200 packs and one directory archive, it was 0 instead of 28 packs. An upload of 10 packs, which was saved before, was refused
with the advice to add tabs or a second archive. It also remains an estimate: packs are indivisible, and placement and the secret order are random.

| Rejected option | Reason |
| --- | --- |
| Assume the worst placement, in which the two largest tabs stay empty | By calculation, six equal tabs would offer only two thirds of their space |
| Make placement save small tabs for last | Every pack would depend on the same two tabs, and gateways choose independently |
| Count the kept replicas of each tab | It would remove the cost above, but each scan would have to order the holders of every pack. Not built |
| Credit evictable bytes in proportion to each tab's used space | By calculation, the small tab's figure never falls below half of its quota |
| Order holders by their quotas | Routers with different views must agree on the order, or two evictions could remove a pack's last replicas |

**Tests** (simulated). `headroom_excludes_the_replicas_that_a_small_tab_keeps_beside_one_archive`,
`headroom_is_usable_beside_several_small_tabs` and `headroom_is_usable_on_unequal_tabs_with_up_to_two_archives`. All three fail without the fix.
