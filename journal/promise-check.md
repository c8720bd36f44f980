# Check of the promises under faults

This check was written independently of the code under test, as a throwaway script that shares nothing with
the project's harness. The receipt fix below came from the check itself, so it has had no independent review.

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

## Third check, at `aa26716`

This check, also independent of the code, ran the same script on a release build, with new phases for damaged replicas and
rolled-back volumes. Three clusters of 5 routers and 30 tabs shared 10 of 32 cores for 4 minutes, at a load average of 14 to 55.
A fourth was aborted by a bug in the script, and is not counted.

| | Count |
| --- | --- |
| Uploads; groups of duplicates; races with a deletion | 1,351; 402; 99 |
| Packs hashed on disk at an acknowledgement; with fewer than 3 intact replicas | 4,753; 0 |
| Seeks; downloads; of both, reads that had to be refused, and were | 4,974; 1,966; 620 |
| Grants; deletions; status requests | 346; 628; 1,904 |
| Routers killed; paused; given an empty disk; an old one; rolled back in place | 47; 59; 3; 3; 2 |
| Tabs killed; paused; wiped | 82; 10; 9 |
| Records flipped, swapped, truncated or removed | 85 |
| Wrong bytes, lost titles, partial files, plaintext, orphans | 0 |
| Seeks over 2 s; of those, while a router ran throughout | 13; 1 |

Not checked: browsers, archive nodes, partitions, power loss, audio packets, a nearly full cluster, the limits per address,
premieres, `routers confirm`, restoring a backup, a rolling upgrade, and stripes wide enough for a shared reconstruction.

### Findings

1. **P4 is still missed when 4 of 5 routers pause while a command connects; open.** One seek that started 9 ms before the pause
   took 3.1 s. The 290 seeks that started during such a pause took at most 1.4 s. To reproduce it, start 8 `seek` commands 0 to
   3 ms apart, and then pause 4 routers: 4 of 64 took 4.1 to 5.2 s, against 16 of 64 at `691aeb4` (one run each). With one router
   paused, none of 32 was late. The durations suggest that the client waits for the timeouts of sessions with paused routers, but
   this was not confirmed.
2. The other 12 late seeks spanned a kill of all routers. They ended within 2 s of a plain restart. When only a rolled-back router and two
   lagging ones restarted, they ended after 3.8 to 5.2 s; the manual says that such routers serve after 3 s.
3. **Unread damage still stays counted.** Two packs had fewer than 3 intact replicas after 40 s, while `status` showed none. Both
   stayed readable.
4. A router was rolled back in place behind a confirmed upload, with and without its file in shared memory, and restarted with the
   two routers that had missed that upload. No upload or listing succeeded until the other two returned, and the title was intact.
5. A last replica with one damaged block served all 30 segments with parity, and was repaired. Without parity it served 29, was
   kept, and the seek to the damaged segment failed with an explicit error after 10 to 12 s.
6. Two replicas damaged in different blocks, with no third and no parity, gave correct bytes and were merged into three intact
   ones in 4 of 4 trials. The 60 seeks took at most 0.9 s, but the two downloads of a 3 MB file took 9 and 15 s.
7. After all holders of a pack were killed and wiped, its title was readable within 1.5 s in two trials. In a third, with 32 packs,
   the pack had three replicas again after 1 s.

### Compatibility

A cluster of 3 routers and 8 tabs made by `691aeb4` resumed with the new programs. Six links (two revisions of a raw file, a
film, a chapter, a subtitle track and a seek) gave identical files with both the new and the old client. A revoked link and a deleted
title were still refused. Repeated uploads gave the same roots and no new chunk, and a new upload read back correctly.

### Changes to tests since `691aeb4`

No limit or timing of an existing fault test was loosened. One commit changed seeds and weakened an assertion.

| Commit | Verdict |
| --- | --- |
| `e821b96` | Stricter: an overfull cluster no longer excuses a pack with one replica while two fit |
| `16bb790`, the sweep | It grew from 32 to 48 seeds, but seeds 9, 11, 14, 25, 27 and 30 got new themes, so three themes have 3 seeds instead of 4. This hides no failure: the six earlier scenarios, printed by `691aeb4`, show no violation in the new simulator |
| `16bb790`, the wide stripe | Slightly weaker. The removed test measured the bytes that a reconstruction received, with 100 tabs. Its replacement counts the 76 rows that were ordered, with 150 tabs and the same 15 s, so it would miss rows that are read twice. The test has since regained the check of the received bytes |
| `9492fb7` | Two store tests expected a damaged record to be deleted, and now expect it to be kept and to serve its intact blocks. This follows the new behavior and is as strict |
| `6bcd969`, `e1f2969`, `96dd359` | They change tests that `16bb790` added. The expected number of helpers went from 7 to 3, and then to at least 3, which is looser. The total of 76 rows and all deadlines stayed, and the takeover test now checks that exactly one share is repeated |
| `50144bd`, `a4650ff` | As strict or stricter: new rollback cases, an extracted function and a more exact wait for a process to exit |
| `102d0a3`, `f1262b8`, `14d697c`, `1ef3b70`, `60d6366` | Unchanged assertions: a new signature, a comment, port allocation and a shared function |
| All others | They only add tests |

## Fourth check, at `7845c69`

This check, also independent of the code, wrote a new script with the method above, and ran it on release builds of `5ba32a8`,
`646593a` and finally `7845c69`. It also compares audio packets, reads through long-running `play` commands, and checks each read and
listing against the order of uploads, revocations and deletions. Seven clusters of 5 routers and 14 or 24 tabs shared 20 of 32 cores
with other work for 3 minutes.

| At `7845c69` | Count |
| --- | --- |
| Uploads, by up to 3 processes per file; grants; revocations; deletions; listings | 2,046; 762; 925; 966; 942 |
| Packs hashed on disk at an acknowledgement; with fewer than 3 intact replicas | 7,371; 0 |
| Seeks; segments read through `play`; downloads | 7,430; 1,933; 7,509 |
| Reads of revoked links and deleted titles; of those, served | 3,034; 0 |
| Routers killed; paused; wiped; rolled back; replaced by the other version | 64; 69; 2; 6; 15 |
| Tabs killed; paused; wiped; rolled back | 72; 12; 16; 12 |
| Records flipped, truncated or removed | 70 |
| Wrong bytes, lost titles, false denials, partial files, plaintext, orphans | 0 |
| Timed seeks and `play` reads; late or failed; the slowest | 8,734; 0; 1.5 s |

Another 949 reads were allowed to be late or to fail explicitly. They named one router, or overlapped a time in which no router had a current
catalog or a pack had no replica, or up to 3 s after it. The slow seeks among them ended within 1 s of the routers being ready.

Not checked: browsers, the storefront, archive nodes, partitions, power loss, slow links, a nearly full cluster, premieres, floods,
takedowns, restoring a backup, wide stripes, uploads that race with a deletion, plaintext in network traffic, and the backoff of thousands of peers.

### The checks can fail

Nine falsified records, one per rule, were all reported. The programs of `815b2eb` fail four checks that the new ones pass:

| Check | `815b2eb` | `7845c69` |
| --- | --- | --- |
| Routers restart without a leader, having missed commands or from an old or empty disk | 36 revoked or deleted links served | 0 |
| 4 of 5 routers pause 0 to 8 ms after 144 `seek` commands start to connect | 18 seeks over 2 s | 0; at most 1.2 s |
| `revoke` with another title's link | Reports success | Refused |
| One replica of every pack is damaged, and nobody reads it | Not repaired after 100 s | Repaired in 50 s |

### Findings

The first two contradicted the manual at `5ba32a8`. All three were resolved by changing the manual, not the code.

1. **`revoke` and `delete` return before every router has applied them.** In one run at a load average of about 1,000, 10 downloads that
   started up to 10 ms after the command's exit were delivered, 6 of them with no router fault. The other runs had none.
2. **The scrub takes 20 s longer after a tab starts**, because its first pass begins at a random pack and waits again when it wraps.
   Tabs with 8 to 12 small packs found damage after 44 to 55 s. The final run used the new bound of 41 s plus the size.
3. **Routers of `815b2eb` close an idle new viewer's session every 2 s**, because they cannot decode its downlink probe. No read failed.
   Routers must be upgraded first.

Two clusters of that loaded run lost routers whose UDP ports another program had taken. Their failed commands are not findings.

### Compatibility

A cluster made by `815b2eb` resumed with the new programs. Old and new clients read every title, revoked links and deleted titles stayed
refused, and repeated uploads sent no chunk. In another, routers were upgraded, downgraded and upgraded again, one at a time under the
full load of both versions' clients, first with old tabs and then with half of them upgraded. No read failed or was late.

### Changes to tests since `815b2eb`

No change hides a failure.

| Change | Verdict |
| --- | --- |
| `waits_for_a_slow_router_that_has_answered` | Accepted. Its router answered after 0 ms, so it was not slow. It now answers after 375 ms, and the same 2 attempts are expected 1,499 ms later instead of 1,500. A new test covers the fast router |
| Rebooted routers beside a dead voter | Accepted as a new specification, not as equally strict: reads before `routers confirm` had to succeed, and must now be refused. This narrows P2 and P4 to avoid a wrong answer. Its repair check now reads the routers' counters instead of the holders |
| The sweep | Seeds 0 to 47, 523 and 1509 keep their themes. From seed 48, racing and long uploads each get 1 seed in 16 instead of 2. The new theme with lagging catalogs wipes no router |
| The history checker | Stricter: a restarted tab counts once, and "not found" for a saved title violates P2. Its new exceptions apply only to the new damage fault |
| `bench merge` | A loss that only a truncated history implies is an error, not a pass |
| Browser tests and fuzzing | An expired rental is checked in a second page instead of after a reload; a key press is `L` instead of `l`; the link target no longer calls `merge_link` |
| All others | Renames, moves, additions and adaptations to new interfaces |

## Fifth check, at `871f093`

This check, also independent of the code, extended the fourth check's script, and ran it on release builds of `bc1ac5f`, `36c6d56` and
finally `871f093`. The last had 26 clusters of 3 to 5 routers and 14 to 210 tabs, up to seven at once on 14 of 32 shared cores, at a load
average of 36 to 151.

| At `871f093` | Count |
| --- | --- |
| Uploads; grants; revocations; deletions; an operator's takedowns and deletions; listings | 5,551; 1,982; 2,445; 2,671; 86; 2,456 |
| Packs hashed on disk at an acknowledgement; with fewer than 3 intact replicas | 20,937; 0 |
| Seeks; segments read through `play`; downloads | 26,290; 6,758; 23,797 |
| Reads that started after a revocation, deletion or takedown had returned; of those, served | 10,332; 0 |
| Routers killed; terminated; paused; wiped; given an old disk | 280; 49; 258; 9; 57 |
| Tabs killed; paused; wiped; rolled back; records damaged | 269; 126; 27; 24; 151 |
| Wrong bytes, lost titles, false denials, partial files, plaintext, orphans | 0 |
| Redirects; idle replicas copied during rebalancing, with router faults but no tab fault | 675; 0 |
| Timed seeks and `play` reads; late; failed | 30,996; 2; 0 |

- **The two late seeks** took 2.0 and 2.7 s. They were simultaneous, from `815b2eb` clients, while tabs of that version were rebalanced.
  Commands in two other clusters on those cores took 1.2 to 3 s at that moment, so the machine is the likely cause. A second run had
  none, and is included above. No seek of a new client took over 1.5 s.
- Another 3,000 reads named one router or overlapped an outage, and were allowed to be late or to fail explicitly.
- One `catalog delete` found no title. It repeated a command that the script had interrupted.
- A 27th cluster is not counted, and was repeated. Two routers died while they were stopped, so by a signal from outside, and five reads
  failed when the script then killed the other three.

Not checked: browsers, the storefront, archive nodes, partitions, power loss, slow links, a nearly full cluster, premieres, floods, backups,
wide stripes, `member remove`, the fourth replica of concurrent uploads, and packs that are absent for over 5 minutes.

### The new checks can fail

| Check | `7845c69` | `871f093` |
| --- | --- | --- |
| Reads right after a revocation, deletion or takedown, while followers' flushes take 0.2 or 8 s | 19 served | 0 |
| A paused router or a proxy delays a deletion until the title has been uploaded again | 17 of 20 titles lost | 0 of 21 |
| Two devices upload a revision while all holders are away for 20 or 200 s | Chunks stored twice in 3 of 3 trials | 0 of 3 |
| A record that is damaged just after its tab starts still counts at the scrub's bound | 28 of 72 | 0 of 70 |
| `routers wait` asks a router that missed a join or a removal | 12 of 12 wrong | 0 of 12 |
| A copy of the only router's directory starts on two contended cores | 5 of 640 led | 0 of 640 |

Killing two tabs failed the rule against repair during rebalancing, and `routers confirm` on a rolled-back router failed the rule against
its vote. Ten falsified records were all reported.

The control with `routers confirm` passed at first, which showed a gap in the script, also in the fourth check. Its rollback recreated
the marker file, so routers detected a copy, and never needed the witness. It now keeps the marker's inode, and three of the clusters ran that way.

### Findings

All four are fixed, and the same checks pass at `871f093`.

1. **One `delete` of a new client stopped the followers of `815b2eb`**, which could not decode its log entry. They stayed ready, and
   served a link 10 s after its revocation.
2. **A delayed `catalog delete` removed a title that was uploaded again**, in 3 of 3 trials.
3. **A `seek` aborted after printing its result.** AWS-LC's destructors freed the random generator under a DTLS handshake. With a delay
   of 30 ms after the destructors, 4 of 25,459 commands aborted at `bc1ac5f`, and 0 of 27,092 at `871f093`.
4. **`catalog delete` reported "not in the catalog" for its own deletion** at `36c6d56`, if the leader died after the commit.

### Compatibility

A cluster made by `815b2eb` resumed whole. In another, routers were upgraded, downgraded and upgraded again under old tabs and clients,
with no failed or late read. A new client's `delete` fails while its router or the leader is old, with "malformed message".

### Changes to tests from `0dfad38` to `ffd4553`

None was loosened.

| Change | Verdict |
| --- | --- |
| `find_leader` in the replication tests | It waits for a leader instead of asserting one. That is a precondition, and the assertions after it are unchanged |
| `roll_back_volume` | As strict. It replaces the same files but keeps the directory, so the witness survives, as the test without a reboot requires |
| The downlink probe | A fast link now gets a lower bound instead of no result, and the test expects its exact value |
| The sweep's deletions | They look the title up and are conditional, as in `blindcast delete`. The sweep no longer sends the unconditional request of 0.1.0 |
| All others | Extracted functions, additions and adaptations to new interfaces |

## Sixth check, at `881e9c3`

This check used a new script with the method above, and is the first with an archive node. It is independent of the code, except for three
changes by its own author: the archiving of deleted titles, the logged archive conflict, and [the failover changes](partitions-without-a-majority.md).

Three clusters of 5 routers, 14 tabs and an archive ran release builds for 296 to 337 s, on 32 shared cores at a load average of 48 to 166.
Each had three owners and three viewers. After the load, the script wiped the archive, waited for its refill, wiped all tabs, and read every link.

| Promise | Check | Count | Violations |
| --- | --- | --- | --- |
| P1, and "saved" includes an archive | Just after an upload, each pack has identical files on 3 tabs and the archive | 1,230 packs | 0 |
| P2, P3 | Downloads match by SHA-256, also after `undelete` (100) and the final wipes. A failure leaves no file | 1,177 | 0 |
| P3 | A seek has the source's video packets | 3,994 | 0 |
| P4 | The whole `seek` command takes under 2 s while a router runs: p50 0.21 s, p99 1.14 s, at most 1.85 s | 3,963 | 0 |
| P5 | Disks and logs hold no marker, film sample, link or root secret. A chapter's link seeks to no other | 3,677 files; 442 seeks | 0 |
| P6 | Concurrent uploads give one root, and one serial per pack. Tabs end with no other pack | 275 groups in 824 uploads | 0 |
| P7 | Every pack has 3 replicas after the load. A wiped archive refilled in 10 to 19 s, and all tabs in 11 to 17 s | 3 clusters | 0 |
| Withdrawals | Links are refused with their cause after `revoke` (410), `delete` (253) and `undelete` | 1,836 reads | 0 |

| | Killed | Of those, wiped | Paused |
| --- | --- | --- | --- |
| Routers | 122 | 17 | 62 |
| Tabs | 226 | 70 | 36 |
| Archives | 30 | 3 | 11 |

No owner's command failed. Eight falsified records were all reported, and `scripts/check-seeded-bugs` caught its five bugs.

Not checked: browsers, the storefront, buckets, partitions, power loss, slow links, damaged records, rollbacks, restores, a nearly full cluster,
premieres, audio packets, plaintext in network traffic, and an archive that is wiped under load. The disks are read after the command's exit and a
status request, so fast repair could hide an early acknowledgement; the simulator checks that instant.

### Findings

1. Another 31 seeks overlapped a kill of all processes. All succeeded, but 14 took 2.2 to 3.5 s, and ended up to 2.1 s after the restart.
2. Two routers of one cluster died while they were paused, as in the fifth check. That cluster ran its last two minutes on three routers, with
   fewer faults. The shell that had started the script exited at about that time, and a stopped `sleep` that is started the same way dies of SIGHUP.
   With the script in the foreground, routers survived 118 pauses.

### Sweep seeds

- **Seed 910085** makes 10 of 22 tabs dishonest at one instant. Its recoverable chunks were lost because rows on probation counted as readable,
  which `62abf67` addresses. It now passes with two chunks reconstructed, but partly by placement: other builds put more packs of one stripe
  only on those tabs than parity restores, and lost 8 or 14 chunks that way.
- **Seed 60's orphans** return when its kills of routers are wipes. Wiped routers cannot catch up during the split, so the cluster never has a
  leader again, and no lease expires. That is the documented loss of a majority of the disks.

### Changes to tests

| Change | Verdict |
| --- | --- |
| The sweep killed instead of wiping routers in every scenario with a split | Too loose. It wipes again if the split ends within the run, and a second time only after the split. Seeds 932860 and 932957 then failed; they are fixed, and are now tests |
| A tab may drop an archived pack | Too loose, because a stopped archive counted. It must now have run within 10 s |
| The sweep excuses stalls that wait for an unreachable pack | Accepted. The check of stalls is new, and seeks have the same rule |
| Ten archive seeds instead of three; full disks; refused votes | As strict or stricter |
| Shared reconstructions by block range | As strict. Deadlines and the bound on bytes are unchanged, and further lost packs only add work |
| Restores pass `--backup-only`; a rolled-back cluster must refuse sessions | Accepted as the new specification. A new test covers the wait without the option |
| The evaluator's tests clear planned seeks; the priority test sets an egress rate | Accepted. Unfinished seeks have their own test, and the priority test's assertions are unchanged |

## Seventh check, at `732526f`

This check used a new script with the method above, and is the first with browsers, the storefront and a full cluster. It is independent of the code,
except for the fixes of findings 1 and 2, which have had no second reader.

Two clusters of 5 routers, an archive and a storefront ran release builds for 300 s on loopback, at a load average of about 50 on 32 cores. One had 9 native
tabs, 3 Chromium volunteers and a Chromium viewer. The other had 8 tabs of 16 MiB, and ended with two thirds of its packs on the archive alone.
Two devices sent every upload at once. After the load, the script read every link, wiped all tabs, and read every link again.

| Promise | Check | With browsers | Full | Exceptions |
| --- | --- | --- | --- | --- |
| P1 | Just after an upload, each pack hashes to its ID on 3 tabs, browsers included, and on the archive | 308 uploads | 218 | 9; finding 3 |
| P2, P3 | Downloads match by SHA-256, or by video and audio packets. A failure leaves no file | 789 | 602 | 0 |
| P3, P4 | A `seek` command has the source's video and audio packets, and takes under 2 s | 3,806; at most 0.95 s | 3,748 | 10; finding 4 |
| P3, P4 | After a seek in a reordered track, Chromium's frames equal ffmpeg's bit for bit | 219 seeks, 4,380 frames; at most 0.27 s | | 0 |
| P5 | Disks and debug logs of routers, tabs and archives, wiped ones included, hold no marker, film sample, sampled link key or root secret | 7,993 files | 1,490 | 0 |
| P5 | A chapter's link seeks to no other chapter | 132 | 143 | 0 |
| P6 | Both devices get one root and one serial per pack. Native tabs end with no other pack | 154 pairs | 109 | 0 |
| P7 | Every pack has 3 replicas after the load, and again 5 s after all tabs are wiped | 363 packs | | 0 |
| Withdrawals | Links are refused after `revoke`, `delete`, `undelete` and refunds | 1,181 commands, 20 pages | 1,074 | 0 |
| Rentals | A payment gives a link, a wrong amount gives none, and a voucher works once | 176 | 171 | 0 |

| Both clusters | Killed | Killed and wiped | Paused |
| --- | --- | --- | --- |
| Routers, up to three at once | 38 | 19 | 87 |
| Native tabs | 48 | 35 | 53 |
| Chromium volunteers | 7 | 6 | 6 |
| Archives | 12 | 4 | 11 |
| Storefronts | 18 | | |

No owner's command failed. Three pages did not load while the storefront was dead. Eight falsified records and four files with secrets were all reported.
A repeat of 100 s at `9d5f163`, version 0.2.0, had 194 uploads, 2,565 seeks and 477 downloads. Its only exceptions were two late seeks as in finding 4.

Not checked: buckets, partitions, power loss, slow links, damaged records, rollbacks, premieres, Studio, Stripe, and plaintext in network traffic.
The film lasts 24 s, so some of the browser's seeks may have found their target buffered; 72 reported a whole read before their first frame.

### Findings

1. **A refund canceled the wrong payment; fixed in `1f49743`.** If the refund of a wrong amount arrived before that payment's event, it was booked against the
   order's correct payment. The viewer had paid, and had neither a rental nor a due refund. Rehearsals showed it 14 times, and the test tries all six orders of events.
2. **A valid link was refused as revoked; fixed in `732526f`.** Once in a rehearsal, a new link to an undeleted title was refused 50 ms after a paused router had resumed.
   A relayed denial stayed in force until the router's next tick, although its catalog had applied that denial and the command that undid it. The existing test waited
   1 s at that point, and failed without the wait.
3. **In the full cluster, 9 uploads had a pack on fewer than 3 tabs** when the script read the disks. The archive had each one.
   That was 0.05 to 0.8 s after the command's exit, and an archived pack may be evicted at once, so eviction is the likely cause. This is unconfirmed: the repeat tracked each pack's
   highest replica count, but had no such case.
4. **In the full cluster, 10 seeks took up to 4.6 s.** Each needed a pack that no running tab had while the archive was down, so P4 does not apply. All succeeded.
5. In two of three rehearsals, three replicas were confirmed only 32 and 35 s after all tabs were wiped, against 4 s in the third and 13 s in the final run, hashing included. The cause is unknown.

### Compatibility and single trials

These ran on `093e422`.

- Clusters made by `f7a573d` and `a5cbf8a`, with and without an archive, resumed whole. Downloads and clips were identical, revoked and deleted links stayed refused, and rentals and vouchers kept their state.
  Repeated uploads sent no chunk, and healed a film whose tabs were all wiped. After `--rotate-keys` a film had the same packets; that of `f7a573d` also gained color tags.
- After `member remove --revoke-since`, earlier links and rentals played, and later links, unopened links of the old release and the key's commands were refused. That held after
  a restart of all routers. The removal also survived a restore from the archive alone.
- Without an archive, a nearly full cluster went from 8 tabs to 5 while routers paused. No eviction took a pack below two replicas, and every pack had two again within 13 s.

### Changes to tests since `a5cbf8a`

| Change | Verdict |
| --- | --- |
| Seed 910085 asserted only that its lost chunks are beyond parity | Too loose, because it dropped every other check; those are restored. The seed now loses 10 chunks, so it remains weaker than before, and `sweep` reports it. Accepted together with the new test that requires recovery at a fixed placement |
| A seek's first part is timed after an opening read | Too loose. The original case passes again, and is restored beside it |
| Open tabs must reach 2,200 of 3,000 packs instead of 2,400 | Weaker. It is the cost of their new headroom: they reach 76% instead of 80%. No promise depends on it |
| The NAT test plays 8 s instead of 2 | Accepted as the new specification. With the shorter read-ahead the original fails, at 758 KB direct and 824 KB relayed |
| The download limit's title has 4 Mbit/s; false reports no longer replace pongs; three playback tests pause to fill the buffer; `routers wait --count` | As strict; the assertions are unchanged |
| A wrong amount gets 204 and a due refund; `member add` needs a checksum; archives write no manifest; the player has no `worker.js`; finer demand levels; a send limit from 2 | Accepted as new specifications. The last is not tested on links that fewer than 4 copies saturate |
| The S3 tests use s3s instead of SeaweedFS | The same assertions, on another server |
| "Correct three browser checks" | It changes only new tests |
| The new IPv6 test gives each volunteer its own home, and accepts any kind of NAT | Accepted. Another test checks the kind |
| Capabilities; a home link's fill | Stricter |
| All others | Renames, moves, adaptations to new interfaces, and the unit tests of the deleted downlink probe and window |

## Eighth check, for 0.4.0

This check was independent of the code, except that it made the fix below. It extended `check_history.py`, which now runs 3 routers with range
endpoints, 2 edges, 8 tabs and 1 or 2 archives. The machine had 32 cores and a load average of 20 to 200.

| Added | Check |
| --- | --- |
| Edges that are killed, paused, cut off from routers or viewers, or lose their token; blocked range ports; altered responses | P2 to P4 hold, without an exemption for these faults. An edge exits on `edges revoke`, and all return |
| An announced film whose link is revoked, or which is deleted and uploaded again | New seeks are refused |
| A proxy records viewers' range reads, and they are sent again every second for 70 s | None is served 30.5 s after it was recorded. About as many are served before that, so the requests are valid |
| Half of the tabs close and return; `relies_on_returns` | Returning tabs keep their replicas. A pack has two replicas if two archives hold it or with that option, and otherwise three |

All 24 falsified records were reported, three of them new. Not checked: TLS, browsers, `"demand"`, the third replica of a popular pack, and repeated reads at tabs.

### Finding: delayed clock readings prolonged capabilities; fixed in `bc347684`

The first run, with seed 7001, had 22 violations: both edges served a read for up to 52 s, against the stated 30. A node took a
[clock reading](read-capabilities.md) that had waited in its socket for the current time. A router had resumed after 25 s just as the issuer was killed,
so no later reading corrected it, and it passed the old one on. Without a fault the manual's bound held.

| Paused while a reading arrives; one run each | Last served before the fix | After |
| --- | --- | --- |
| An edge, for 3 s | 31.8 s | 29.0 s |
| An edge, for 8 s | 33.5 s | 29.8 s |
| A router, for 28 s | 35.4 s | Not after the pause |

Clocks cannot simply be kept from moving back, because that of a suspended machine really does, and all of its capabilities would be refused for good.
A router therefore adds at most its own recent stall to a reading. A peer adds the delay that the session's previous report shows, and forgets it after a lifetime.
A session's first report has nothing to be compared with, and a router does not correct a delay in the network; its next reading, a second later, does.

### Runs after the fix

No run lost data, gave wrong bytes or served a range read late; 8,257 late repetitions were refused. The first six used `5980c466` with the fix, and the others `1ca367f6`.

| Seed | Seconds, archives and options | Events | Result |
| --- | --- | --- | --- |
| 84101 | 240, 1 | 2,896 | Holds |
| 84102 | 240, 2, `relies_on_returns` | 4,852 | An archive did not return (1) |
| 84103 | 240, 2, quotas of 40 MiB | 4,243 | The same, and one case of `known-w1-revoked-link-served` |
| 84104 | 150, 2, only faults of routers and edges | 8,274 | Holds |
| 84105 | 240, 2 | 6,116 | Holds |
| 84106 | 200, 2, `relies_on_returns`, seven kinds of faults | 5,681 | Holds |
| 84107 | 240, 1 | 3,882 | 4 of 246 seeks took 2.2 to 2.6 s (2) |
| 84108 | 240, 2, quotas of 40 MiB | | Aborted, and not checked (3) |
| 84109 | 240, 2, `relies_on_returns` | 3,398 | 4 of 208 seeks took 2.3 to 4.2 s (2) |

1. The script had wiped it, and then rolled it back to the key that the routers had retired. It is refused, as documented, and `archives add` readmitted it in a
   separate trial. The script now runs that command.
2. **These miss P4, and the cause is unconfirmed.** They fell in a time when five clusters and a build ran at once, and the median time to open a link rose from 50 to about 180 ms, also in
   the clusters of the earlier build. They were not repeated on idle cores.
3. The script wiped an archive during a restore, which then awaited its key, as documented. The script no longer overlaps the two.

A second reader found both exceptions too wide: no wipe overlapped any router's disk fault, and any archive was readmitted after any wipe. They now apply only to a restore, and
to an archive that was itself wiped and then rolled back. Two new checks remain laxer than the manual: DU1 accepts two replicas whenever `relies_on_returns` is set, and
`concurrent_evictions.rs` accepts one after any receipt for a decoded pack.

### The deletion gate after `47c77803` and `d53a5986`

Both stay. Every eviction still has the first holder of its coordinator's view as a witness, so the first in the secret order is never deleted. The slices
delay totals and snapshots, but the gate relies on witnesses, nonces and the catalog.

In simulation, 3 to 5 full tabs and 3 or 5 routers were paused, cut off and restarted for 0.1 to 7 s, with splits. No pack lost its last replica in over 2,600 seeds.
Four seeds took a pack from two replicas to one. Two were traced to the documented eviction for a decoded pack, after a rehash; the other two did not recur on the
traced build. Without the witnesses' refusal, 19 of 150 seeds went below two, which `concurrent_evictions.rs` now detects. Lying tabs and repeated messages were only reasoned about:

- The refusal is kept in a gateway's memory, and depends on its view of the pack. If both tabs register anew within the 5 s, or both gateways see an archive that the
  coordinators do not, two evictions could leave one replica. No seed showed it.
- Two dishonest holders of three can now witness the honest one's eviction in two of the three orders, instead of one.
