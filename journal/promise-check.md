# Check of the promises under faults

This check was run by a model that had written none of the code under test, with a throwaway script that shares nothing with
the project's harness. It later wrote the receipt fix below, so that fix has had no independent review.

## Method

The script starts `blindcast cluster` with 5 routers and 30 tabs on loopback, and records every command's arguments, result and
duration, and every fault. Eight clients upload raw files and films (up to 4 processes per file), seek, download, grant, delete
and upload again. Each kind of fault repeats for 10 to 25 s; then the disks are compared with the catalog.

| Promise | Check |
| --- | --- |
| P1 | At each acknowledgement, the script hashes each pack's files and expects 3 intact ones on distinct tabs |
| P2, P3 | Raw files match by SHA-256, and films by the hashes of the source's video packets. A failure leaves no file |
| P4 | Opening the link and the seek take under 2 s together |
| P5 | Router and tab disks and logs hold no marker, film sample or root secret. Chapter and subtitle links yield exactly their part |
| P6 | Duplicate uploads give one root, revision and serial per pack. No pack file remains after all titles are deleted |
| P7 | Every pack has 3 intact replicas within 20 s. In a nearly full cluster none drops below 2 files |
| The manual | Routers rejoin with empty or old disks; seeks need no majority; parity restores a pack; a repeated upload heals; interrupted uploads resume; revoked, expired and deleted links fail; concurrent revisions are all readable |

Not checked: browsers, archive nodes, partitions, power loss and audio packets. Link scope was checked through the commands, not
on the keys.

## Runs

Both ran on a 32-core machine with a load average of 40 to 120. The first used a build of about `d810d0c`.

| | First | Repeat, `a6c82d2` |
| --- | --- | --- |
| Uploads; groups of duplicates; races with a deletion | 1,240; 371; 89 | 895; 259; 59 |
| Seeks; downloads | 4,359; 1,632 | 3,159; 1,198 |
| Grants; deletions; status requests | 376; 571; 1,859 | 280; 413; 1,350 |
| Reads that had to be refused, and were | 655 | 481 |
| Routers killed; paused; given an empty disk; an old one | 39; 26; 7; 4 | 42; 21; 8; 4 |
| Tabs killed; paused; wiped | 110; 28; 10 | 107; 26; 7 |
| Records flipped, swapped, truncated or removed | 56 | 47 |
| Kills of all processes at once (included above); uploaders killed or paused | 2; 4 | 2; 2 |
| Wrong bytes, partial files, plaintext, orphans | 0 | 0 |
| Acknowledgements on damaged replicas | 2 | 0 |
| Seeks over 2 s while a router and a replica ran | 0 | 5 |

## Findings

1. **P1 was broken; fixed in `d81f37e`.** With one byte flipped in every record of a title, a repeated upload succeeded and healed
   nothing, and the download then failed. A receipt followed a challenge of one block. A tab now rehashes the pack before it
   signs. A repeated upload of 1.5 GB to 4 tabs went from 1.6 to 2.0 s, and a first one from 18 to 25 s (one run each, under load).
2. **P4 is missed with 4 of 5 routers paused; open.** In the repeat, 5 of 96 seeks in that phase took 2.6 to 5.1 s, nearly all of it
   to open the link. The cause is unknown. The first run had none in 117, with other routers paused, so it may or may not be a
   regression. With 3 routers down no seek was late.
3. **Unread damage stays counted until an audit finds it.** 6 packs in the first run and 2 in the repeat had fewer than 3 intact
   replicas after 20 s, while `status` showed none; 2 in each run still did after 40 s. All stayed readable. A tab is audited
   on one block per minute, so in a large store this lasts much longer.
4. Six seeks per run spanned the kill of all processes. They took up to 2.7 s, and ended within 1.7 s of the restart.
5. Replicas of returning tabs stay while space is free, as documented, so packs had up to 6.

The repeat also flagged one upload whose holders the script had killed 36 ms before the command exited, and wiped before it hashed
them. That is a race in the script.

## Changes to tests

| Commit | Verdict |
| --- | --- |
| `b586b09`, `79b645f` | The first excused late seeks in the sweep, and the second removed the exception entirely. The faster secret scanner still finds secrets of 24 bytes at any offset |
| `b02979e` | Loosened after a failure: it resized the nearly full clusters, and excuses missing replicas when they exceed the quota. Replaying 100 such seeds, the mean fill is 69% (at most 83%, so the exception never applies), against 71% with the previous formula, under which only one seed, at 105%, lacked replicas. The change is justified, but in an overfull scenario it also excuses packs with one replica |
| `34d1bb3` | Removed a last assertion that asked for the status as a removed member. No fault is involved |
| `dd3e673`, `7ca8990`, `e8db419`, `d0c2716` | As strict or stricter |
