# The headroom exceeds what small tabs still take

**Found by** an independent model-run test of [the headroom's limit to distinct tabs](headroom-ignores-placement.md).

**Symptom.** On real processes with tabs of 5,000, 5,000 and 30 MiB and one directory archive, the headroom stayed at 28 MiB of packs, and the
third upload of 11 MiB was refused after 51 s. Simulated without an archive, two tabs of 200 packs and three of 20 showed 56 packs, and refused
the first upload of 42. With equal tabs, every simulated upload within the headroom was saved.

**Causes.** Beside one directory archive, a pack's first holder in the secret order keeps its replica, even if two other tabs have one. So a
third of all packs stay on the small tab, while the headroom credits every evictable byte to it. And placement may give two replicas of a pack
to small tabs, where the bound assumes one.

**Open.** Nothing is lost, and the refusal names the lack of space. No option was built:

| Option | Objection |
| --- | --- |
| Subtract all kept replicas from the placeable quota | Exact for the case above. But admission would refuse uploads that fit on a small tab that joined after the catalog was saved |
| Credit evictable bytes in proportion to each tab's used space | By calculation, the small tab's figure never falls below half of its quota |
| Order holders by their quotas | Routers with different views must agree on the order, or two evictions could remove a pack's last replicas |

**Tests** (simulated, expected failures). `headroom_excludes_the_replicas_that_a_small_tab_keeps_beside_one_archive` and
`headroom_is_usable_beside_several_small_tabs`.
