# A review of the manual's contradictions and weakened promises

A model-written audit of 0.4.0 listed 27 contradictions between the manual's pages, and 38 promises that had become weaker since 0.2.0.
A model then compared each with the manual of 0.5.0. Each changed sentence was checked by reading the code or the tests that its row names;
no test was run. The other rows rest on today's pages and the bugs' journal entries, and on the code only where they name it.
Earlier releases' sections of the changelog are history, so a contradiction with one counts as resolved once the manual agrees with itself.

## Contradictions: the cluster

| | Subject | Result |
| --- | --- | --- |
| 1 | The archive token's powers | Changed. Recovery's rule 6 now covers only conflicts and tabs' checkpoints, and says that an enrolled node is awaited. Launch lists both powers. A node can no longer declare itself redundant; the rest is `archive-token-erases-films` |
| 2 | The meaning of "safe" | Already resolved. Studio's page names the cases with fewer than three |
| 3 | Revocation within 30 s | Already resolved by [a fix](bugs/revocation-exceeds-30-s.md). Only a frozen hypervisor prolongs it, and only a dishonest edge serves anyone |
| 4 | Who must apply a withdrawal | Changed. Recovery now states the rule of `raft/propagation.rs`: most voters for any command, and for a withdrawal every answering router, which must be most routers |
| 5 | Seeks within 2 s | Changed. P4 stays, and links to the late seeks among the known issues, which remain bugs |
| 6 | Returning replicas count "at once" | Changed. They count after a check (`MIN_PROBATION_PASS_COUNT`), and replaced ones are spare |
| 7 | When surplus replicas go | Already resolved. Only the changelog of 0.4.0 omits the reserve of 2 to 6%, which `compute_free_reserve` keeps |
| 8 | 200 or 204 TB | Already resolved. Cost says that 200 TB take the films at 93%, without a margin |
| 9 | Refusal for space "at once" | Already resolved by [a fix](bugs/space-refusal-is-late.md). The known issue `space-refusal-is-late` has whatever remains |
| 10 | The storefront's turn in an upgrade | Changed. It is last while the wire version stays, and otherwise the changelog's order applies |
| 11 | No UDP before the first play | Changed. Taking a seat allows peers too, and no page uses lanes before one of these actions (`web/player/player.ts`) |
| 12 | Volunteers get no key | Already resolved. The volunteer's page says it of the tab, and the threat model says that a viewer keeps its own keys |

## Contradictions: filmmakers, viewers and the storefront

| | Subject | Result |
| --- | --- | --- |
| 1 | No framing | Changed. The embedded player is the exception (`http/embedding.rs`) |
| 2 | The meaning of "safe" | Already resolved, as above |
| 3 | Shares and earlier payments | Changed. The promise stays, and links to `restore-changes-closed-month`. Stripe's payments keep the times of their events for 30 days (`reconciliation.rs`) |
| 4 | Deleting a film with sold passes | Changed. Only `delete --force` does, and refunds its share (`count_paid_rentals`, `confirm_loss`) |
| 5 | An outage over a pass's end | Changed. The rules for refunds come first, and any shorter outage is repaid in time (`outage_at_the_end_of_a_pass_extends_it_and_refunds_nothing`) |
| 6 | A pass's territories | Changed. Every film's apply (`http/sale.rs`) |
| 7 | A rental's start | Changed. The player requests the first link when it opens, and tickets and passes have fixed times (`add_pass_rental`) |
| 8 | A removed co-producer's screeners | Changed. The rights end at once, and the screeners like any revoked link (`apply_co_production_action`) |
| 9 | Revocation after a restore | Already resolved. A recovered rental's earlier links stop. One that has not been recovered is `lost-rental-link-plays` |
| 10 | Revoked "for good" | Changed. The promise stays, and Studio's page now says what the command line's did: repeat what an older catalog lacks |
| 11 | Single-use vouchers | Still weaker, and the promise stays. That a restore makes redeemed ones valid is a bug: `known_bug_voucher_works_again_after_a_restore` |
| 12 | Only totals are kept | Changed. Selling names the positions of viewers with receipts. Nothing deletes those (`store/receipts.rs`) |
| 13 | Which rentals have a device limit | Changed. Paid and voucher ones (`needs_device_lease`) |
| 14 | No key before a premiere | Changed. No *ticket* gets one. Co-producers' screeners play, like the owner's (`create_screener`) |
| 15 | Who else has keys | Changed. The page names the database and the backups. The packaged nginx site no longer logs a damaged link |

## Weaker promises: the cluster

| Promise of 0.2.0 | Result |
| --- | --- |
| Every pack is on three tabs | Still weaker, by design: two beside two archives, unless `replication = "full"`. Beside one bucket it is three again, as the manual already said |
| An unarchived pack keeps two replicas | Still weaker: `decoded-pack-evicts-second-replica` |
| Repair within 20 s of a router's stall or isolation | Restored (`RECONNECTION_GRACE_PERIOD`, `repairs_although_a_router_stalls_every_second`) |
| A router's failure causes no copy, and repair continues while most routers run | Restored (`copies_nothing_because_of_a_router_failure`, `Synchronization::handle_tick`) |
| Nothing to do after all routers restart | Restored for restarts. Still weaker after reboots with a missing node: `known-h3-refusal-after-reboot` |
| A differing catalog is replaced | Still weaker, by design: replacing it would lose confirmed commands, so a conflict stops all routers |
| Archives serve below 24 and 80 Mbit/s, and uploads still get space | 24 Mbit/s restored (`MIN_PLAYBACK_KBIT_S`). A prediction of the time saved has replaced the 80. Still weaker beside one archive, [by design](single-store.md) |
| Any archive that is ahead stops delivery | Still weaker: `unverified-archive-revives-links` |
| Delivery ends 30 s after a revocation | Already restored, except under a hypervisor that freezes all clocks |
| A link is revoked for good | Still weaker: the operator can give up commands. A rollback now revives links only if [no tab reveals it](tabs-as-witnesses.md) |
| The archive token destroys nothing | Already restored for a cluster with an archive of its own. Otherwise `archive-token-erases-films` |
| No peer learns a relay-only address | Still weaker, by design: edges learn it, as routers do. No tab or viewer does |
| A storefront cannot open other titles | Still weaker, and the old sentence was never true of a dishonest one, which serves the player. `play` and `download` avoid it |
| A member can only fill its quota | Already restored in part by [limits](catalog-allowances.md). Floods of links and revocations remain a known issue |
| A hostile party holds `s³` of the packs | Still weaker: that share only ever described the first placement |
| Links keep working after an upgrade | Still weaker for rental links of 0.3.0 and earlier, which [name no rental](rental-revocation.md) and stop at their title's first revocation. Players fetch new ones |
| Title states are always shown, and a night raises no alert | Still weaker, by design: a router without all tabs [would report false losses](bugs/cut-off-dashboard-reports-loss.md), and under 2% of headroom uploads are about to stop |
| Repair yields to the household, and the page is exempt from Memory Saver | The exemption is restored: `renderTitle` changes the title, which protects a page from proactive discarding in Chromium's source. Still weaker behind fair queueing, where the tab sees no added delay |

## Weaker promises: filmmakers, viewers and the storefront

| Promise of 0.2.0 | Result |
| --- | --- |
| A storefront cannot open other titles, and the operator cannot decrypt | Still weaker, as above. Whoever hosts Studio or the player can change its script |
| A new revision stays private | Still weaker only in words: no rental plays it, and keys always covered a whole epoch. `--rotate-keys` avoids that |
| `film` has no subtitles | Changed [by design](free-subtitles.md): it includes the free ones |
| Any rental of the offer refuses a purchase | Still weaker, by design: a [lost version's rental](bugs/lost-rental-blocks-new-purchase.md) blocks nothing, and a pass has one price (`admit_sale`) |
| Any unavailability is compensated | Still weaker: outages count from 10 s, and a pass's voucher and lost free subtitles earn nothing. [Time has replaced most refunds](refund-evidence.md). Also `outages-are-undercounted` |
| Rentals move with the same cut and tracks | Still narrower, by design: a move must lose nothing and unlock no other content. Other rentals keep their version |
| A refund counts in the month in which it was made | Already restored for Stripe's events of the last 30 days. Otherwise `restore-changes-closed-month` |
| No device limit | Changed [by design](territories-and-devices.md). Earlier and free rentals have none |
| A repeated upload sends only the missing packs | Still weaker only in words: packs that full tabs have dropped are missing |
| Uploading again repairs any lost part | Still weaker: `repair-needs-the-saving-program`, `repair-of-encoded-film-fails` and `older-films-cannot-be-repaired` |
| A title plays while its archive is offline | Still weaker on full tabs, where its replicas can give way before an archive has confirmed it. The upload has then reported no success |
| A failed upload saves nothing | Still weaker, because [that was a wrong answer](bugs/failed-upload-is-saved.md). The error says what is in effect |
| A revision sends only changed chunks | Still weaker for a [shortened raw file](bugs/raw-append-resends-all.md) |
| Deletion stops delivery at once | Still weaker: tabs honor capabilities for 30 s, as they did in 0.2.0, and a cut-off router is `known-w1-revoked-link-served` |
| `--delegate` stops all links of a storefront | Still narrower: the command names one title, as does the catalog's record (`AccessDenial::Delegate`) |
| A member cannot harm the routers | As above |
| 24 hours and 256 tracks | Still weaker: both limits hold, but a revision has at most `MAX_LEAF_COUNT` segments |
| A truncated file is refused | Already restored for files that end within a packet. Otherwise `cut-between-packets-is-saved` |
| Only routers see a relay-only address | Still weaker: so do the storefront and edges. An embedded player has separate storage, and so starts in direct mode |
| Links keep working after an upgrade | As above |
