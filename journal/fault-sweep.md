# Randomized fault simulations

## Design

Each seed makes an ordinary scenario file, so a failure replays with `blindcast sim` and can be edited by hand. Uniformly random
faults would rarely meet the narrow races, so a seed picks one of eight themes, each aimed at a race, and adds random router
faults, churn and seeks. The report counts the seeds in which the rare events really happened. That count exposed the first
weak spot: only 54 of 1,000 seeds deleted a surplus replica, because the "nearly full" clusters were half empty. With tighter
quotas 250 do.

Bytes are real, so P3 and P5 are checked on ciphertext and keys. Scanning every message for every key with Aho-Corasick took 56%
of the run time. Looking up one word in 16 bytes finds any secret of 24 bytes or more, and a seed went from about 1.5 s of CPU time to 0.6 s.

## What it found

| Symptom | Seeds | Cause | Fix |
| --- | --- | --- | --- |
| Seeks of just over 4 s | 9 of 256 | A unit was outstanding on three channels to departed holders, which is the limit of duplicates, so nothing hedged it until the stall timeout. | Silent paths do not count toward the limit. |
| Seeks of 2 to 4 s, and errors, when most routers went silent | 20 of 256 | Holders that lost both routers needed up to 11 s to notice. | Faster detection of a silent gateway. |
| The same, with one live router of six | 2 of 400 | The delay between connection attempts grew quadratically. | A further router every 200 ms. |
| An upload never ended, and a pack stayed at 2 replicas for good | 2 of 1,000 | Two routers coordinated one pack while their views differed. The gateway answered only the later one, and the other waited forever. | The displaced coordinator gets an answer. |
| Seeks of 4 to 8 s | 2 of 1,000 | A tab left silently and returned through other routers. Its old standby router still had the dead session, and preferred it. | A session that the address does not name comes last. |
| Another pack stayed at 2 replicas | 1 of 1,000 | Not confirmed; probably a request between routers that was dropped while their stream was closed. | Placements without an outcome are sent again. |
| Seeks of 2 to 4 s | 3 of 1,000 | With many dead paths, hedges tried each in turn and never returned to the one that had delivered; a relay that refused once during a failover was not asked again. | A starved read asks the proven path, and retries relays. |
| Seeks of 2.1 and 2.5 s | 2 of 1,000 | Two holders of a hot pack had left silently, and the routers' fills never asked the third. | A starved read asks every path for its last two units. Without the fills' paths, that cleared only one seed. |

No seed ever broke P1, P2, P3 or P5.

## Wrong guesses

- I blamed the first row on refused relay paths that were never retried. The reader's own account (all bytes direct, one path, first
  slice early) contradicted that.
- I took the second row for a limit of the design, and made the sweep count those seeks (355 of 210,384) without failing. That was
  reverted within minutes, and the cause turned out to be fixable.
- One seed ended with packs at 2 replicas because it had drawn so many discarding tabs that the catalog filled 99% of the others.
  There the scenario was wrong. Quotas are now sized by the tabs that keep replicas, at the same mean fill, and the checker excuses
  missing replicas only if they exceed the quota.
- I took a clean rerun of the failing seeds for a clean system. Any change reshuffles every seed, and seeds 1,000 to 1,999, which
  had guided no fix, then showed 6 more with a late seek. Fixes have to be judged on seeds that they have not seen.

## Seeded bugs

A Cargo feature or a `cfg` flag would leave the three bugs in the product's source. A script that edits a copy leaves nothing, at
the price of a rebuild per bug, and fails if the text that it replaces has changed.

Two of the bugs needed a provocation before anything could notice them. Skipping the proof is harmless among honest routers, so
scenarios got `wrong_proof_ratio`. Deleting without a challenge is harmless unless two holders of one pack lie at that moment, so a
dedicated history arranges that.

## Later themes

Deletion with a re-upload, exhausted space and wide stripes had only hand-written tests. They took every second seed of three themes,
so that all other seeds, and every seed that had ever failed, kept their scenarios. The P7 check now demands two replicas where three do
not fit.

| Symptom | Seeds | Cause | Fix |
| --- | --- | --- | --- |
| An upload refused for "no space" | 2079, 2095 | Routers that heard nobody computed their capacity from no tabs | Such a router answers "unavailable" |
| A pack stayed at one replica in an overfull cluster | 523, 1867, 2331 | The space deficit counted packs of the mean length, and this one was longer than every gap | A pack that fits nowhere causes an eviction too |
| A recoverable pack was lost | 1509 | Two absent packs of a stripe each waited for the other's stalling holders, with doubling timeouts | Rows on probation are used only if parity needs them |

## Lagging catalogs and damaged replicas

These two themes took every second seed of two others, from seed 48 on. To see whether they can fail, I wrote bugs into the router and
ran 20 seeds of the matching theme. Skipping the read barrier failed 7, answering "not found" after a failed barrier 1, and deleting
every damaged replica at once 14. The product never gave a false "not found". The rows after the first came from 3,000 fresh seeds of all themes.

| Symptom | Seeds | Cause |
| --- | --- | --- |
| An upload failed although the cluster had a quorum | 86 of 247 | The owner's client asked a lagging gateway again and again. It now leaves it, and 1,000 further seeds pass |
| A recoverable pack had no replica for 95 s in a full cluster | 30859, 31563, 32315 | Other packs' third replicas took each gap that an eviction made for it |
| Seeks of 5 to 8 s after a loss of quorum | 31135, 31751 | A ping's timeout followed the router's ping interval, which is 60 s for a standby, so tabs kept a silent one |

All three are fixed.

Two early failures were mine. 111 of 122 damage seeds broke P7, because the checker blamed repair for damage that the final read had
only just found. It now ignores what is detected in the last 10 s of the settling period or later. Seed 1640 wiped two of three disks, since the
first wiped router could not catch up while another lagged, so that theme wipes no router.

The checker had a gap too: when it judged a deletion, a tab that had restarted in the last 10 s counted as two replicas.

## Seeds from 100000 on

| Symptom | Seed | Cause | Fix |
| --- | --- | --- | --- |
| 3 chunks in two saved packs | 101654 | An upload gave up on a shared pack after 5 s without a replica, and its tabs returned after 21 s | The upload [waits for it](upload-protocol.md#packs-that-are-only-absent) |
| A saved title was lost | 200537 | A paused router held a deletion in its socket. The client repeated it elsewhere and uploaded the title again, and the router then resumed and executed its copy | A deletion [names the version](upload-protocol.md#a-deletion-is-not-idempotent) |
| 8 chunks were lost | 100060 | Dishonest tabs discarded all replicas of three packs of one stripe | None |
| 14 and 17 chunks were lost | 205540, 209525 | The same, with dishonest tabs that held 50 and 46 of the 117 replicas | None |

Seeds 200000 to 217999 ran in four batches, each with the fixes made until then, and 4 of the 18,000 failed. The fourth, 216450, has a late seek.

### Seed 100060

Each tab of that theme discards with probability 0.1. This seed drew 8 of 31, among them 7 of the 20 fast tabs, a draw with probability
0.0024. They hold 43 of the 117 replicas, are honest during the uploads, and delete everything in the same instant. Packs 4, 8 and 36 have no
other holder, and their stripe has 11 data and 2 parity packs. The loss is complete before any challenge can fail, so no faster reaction
prevents it.

Placement could only make it rarer. The share of 200,000 random draws in which a stripe of 13 packs loses three or more:

| Holders are chosen | 7 of the 20 fast tabs discard | 8 of all 30 direct tabs discard |
| --- | --- | --- |
| Independently for each pack | 0.65% (about today's placement) | 0.06% |
| So that the stripe is spread evenly | 0.12% | 0.008% |

I built neither change. An even spread needs the stripes during the upload, but routers learn them at its commit. It also gains nothing at
Navalia's scale, where a stripe's 708 replicas on 40,000 tabs share a tab about 6 times. Filling the slow tabs gives up the uplink
steering that seeks rely on. Losing 37% of all replicas at once is far beyond the 10% that parity is sized for, and is what an archive node is for.
The checker still reports such a seed as a failure.

## Open failures

`sweep --first-seed 31000000 --count 1000` had 210,295 seeks, none of them late, and one failure. In seed 31000317 (wide area) the catalog is unavailable for over a minute, and one of three racing devices
is still uploading when the run ends, so its 5 chunks count as orphans. Its commit is refused twice, and each further attempt takes about 20 s: the receiving tab keeps one 64 KiB read in flight
and sends the next after 1 to 3 s, although the uploader answers at once. [bugs/upload-never-ends.md](bugs/upload-never-ends.md) has the cause.

Earlier fresh seeds that still fail: 25001693 (2,073 ms), 25001437 (2,036 ms), and 24003052 (2,114 ms and a stalled premiere, because viewers assume 27 Mbit/s for a restarted 4 Mbit/s archive until it is measured).
