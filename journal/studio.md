# Studio

## Problem

Every member needed a terminal and ffmpeg. A page must apply the command line's rules without ffmpeg, in one thread, and survive being closed.

## Choices

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Shared rules | The `authoring` crate has identity, revisions and sources; `packaging` has the ladder, frame schedule and copy limits | A second copy in TypeScript would drift, and one file would become two titles |
| Decoding | Our own loop over `VideoDecoder`, with Mediabunny's packets | Mediabunny's sample sink defaults untagged video to BT.709, where the command line takes small pictures for BT.601 |
| Encoded audio | Opus | WebCodecs does not report an AAC encoder's delay, so the audio offset could not be checked |
| Chapters and edit lists | `mp4ameta`, `matroska` and our `elst` reader | Mediabunny reads no chapters, and ignores the end of an edit: it would have published footage that a trim hides |
| Interlaced masters | Refused, with what to export. [HDR](uhd-and-hdr.md#studio) was too, at first | A canvas does not deinterlace |
| Resuming | One append-only OPFS file; each step stores its byte range and SHA-256 | Lengths alone would save a damaged spool as the film |
| Pausing | One worker per task, which is terminated | Cancellation through wasm, WebCodecs and the driver is more code, and frees no wasm memory |
| Invitations | Signed offline by the operator, and spent by one logged command | Stored invitations could be withdrawn, but need a second command and a table that expires |
| Deleted titles on archives | Live and deleted titles may take twice the quota | Purging the oldest early would let a stolen key destroy a film. Counting them in the quota itself would make a deletion free nothing for 30 days |

## Measurements

`benchmarks/studio.js`, one run, with unoptimized native programs on a machine whose load was about 100 on 32 cores. The source was 640 MB: 512 s of 320x180 H.264, padded to 10 Mbit/s.
The emulated link had 100 Mbit/s and 20 ms.

| Stage | Time | Page, MiB | Whole browser, MiB |
| --- | --- | --- | --- |
| Idle | | 113 | 340 |
| Hashing | 8.8 s | 244 | 472 |
| Decoding every frame | 17.6 s | 243 | 469 |
| Copying | 13.6 s | 217 | 443 |
| Encoding one rendition | 26.1 s | 256 | 471 |
| Uploading 685 MB | 74.2 s, or 74 Mbit/s | 240 | 455 |

A second run, at a load of about 50, reached 72 Mbit/s. The target is 80. 30 s of 1080p at 20 Mbit/s took 7.3 s to re-encode and 7.9 s for its renditions, and peaked at 332 MiB in the page
and 559 MiB in the whole browser. An earlier run with the 640 MB source lost its router when the upload
began, and failed after 180 s. It did not recur, and its cause is unknown.

## What failed

An edit that added audio reported success and saved nothing. The uploader had asked for its source while the audio was being encoded, and the page took that queued
event for the end of the upload. Subtitle edits finish before the router answers, so only the test with audio showed it.

## Stalls of 25 s

A resumed upload stalled for about 30 s, which we blamed on a copy order for the closed page. That was wrong: plain uploads of 80 MB stalled
too, and took 30 s. Our second guess, that the answer overtook the transfer of the data channel to the worker, was also wrong: with that order
enforced, 5 of 5 runs stalled. A trace of each channel's events showed the cause. Chromium delivered the first message while `readyState` was
still `connecting`. The driver dropped its reply and waited for a writable event that never came, until the tab's stall timeout.
It now holds such messages until the channel is open.

Afterwards 529 MB went through the emulated 100 Mbit/s link at 81.2 and 74.8 Mbit/s, on 8 reserved cores of a machine with a load of 100 to 190.
The target of 80 is therefore not met reliably, and the difference between the runs is not diagnosed.

The upload that lost its router did not recur in five runs on the emulated link. Uploads also continued after a pause of the router for 25 s, and of the page for 40 s.
Nor did it recur in 97 uploads on loopback around which all routers (one or three) were killed, paused, or paused and then killed, for up to 50 s. The fault began before the
reading in 28, during it in 11, during the frame check in 25, the sending in 19, the confirmation in 4, and after the end in 10. 84 were saved within 23 s of the routers' return.
The other 13 began in an outage of 20 s or more, and failed after 20 s with that cause and "Try again". Four of the seven runs ended early in the test script, one because of
[a blocked port](bugs/cluster-picks-blocked-port.md); two file dialogs that did not open and a restarted router that had exited were not traced.
Nor did it recur in 24 uploads of about 50 MB on loopback, each with a fault of 3 or 20 s while it checked frames, copied them or uploaded:
a blocked worker, a blocked main thread, a paused router, and TCP to the router that was dropped or reset. All were saved within 18 s of the fault's end.
Nor did it recur in seven uploads of 3 or 30 MB behind a kernel NAT, on starved cores, with recurring faults. Six were saved: with TCP reset every 1.4 s, with the
page's address removed and changed every 6 s, with the renderer stopped for 3 of every 3.3 s, and on three uplinks of 0.5 or 1 Mbit/s with queues of up to 3 s, two without UDP.
With the only router stopped for 2.5 of every 2.7 s, the upload failed after 180 s without progress, but it named a pack that had not reached three tabs, and no lost router.
By reading, a peer without a session never stops its connection attempts. The cause stays unknown.

## A 10 GB file

The source was 8,000 s of 320x180 H.264, padded to 10 Mbit/s, with AAC audio, on loopback. It got one rendition. The table has the peak
anonymous memory of the page's process in MiB, sampled every 2 s, from one run each.

| Stage | Before | With requested garbage collections |
| --- | --- | --- |
| Hashing | 906 | 232 |
| Decoding every frame | 286 | 299 |
| Copying the video, and the audio | 363, 474 | 365, 441 |
| Encoding the rendition | 500 | 498 |
| Uploading 10.7 GB | 564 | 483 |

Each read of the file leaves a buffer that only a collection frees. Detaching it with `transfer(0)` failed: hashing took 489 MiB and decoding 529.
The worker now requests a collection every 32 reads and every second. The whole browser peaked at 716 MiB, of which 338 are its idle size.

The margin to 512 MiB is small, and a 1080p film's decoder and encoders would probably exceed it. About 200 MiB grow with the number of
frames: a film of the same length in 157 MB peaked at 354 MiB, of which 65 were wasm memory. Packet tables in typed arrays are the next step.

## Repairs by the other program

Studio and the command line now share the rules for subtitles, but a copied stream still differs in its timescale, decode times, sample description and
rewritten parameter sets. One form for both would change the chunks of every copy that the command line has stored, and their encoders would still differ. It was not attempted.
