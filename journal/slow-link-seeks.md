# What delays a seek on a slow link in Chromium

## Problem

At 1.5 Mbit/s and 60 ms, a seek in the smallest rendition is 180 KB, or 1.0 s of the link. In Chromium it took 2.1 to 5.9 s, against a CDN's median of 1.4, while
the simulator's median was 1.7.

## Packet traces

Eight seeks were traced with a packet socket on the viewer's link, and with `ss -ti` on the routers' sockets. Four had a queue of 50 ms, and four of 200.

- **The buffer is never full, so every seek interrupts a read.** Both routers' sockets then held 60 to 110 KB of that read, with 10 to 40 KB in flight. The reply to the
  seek came after 400 to 700 ms.
- **The link carried about 500 KB for a seek of 180.** The second router and the tabs sent throughout, and none of the tabs' bytes were used. That is
  [the scheduler's](fetch-cost-model.md) to avoid.
- **Three flows lose about a fifth of their packets** in a queue of 9 KB, and each loss blocks a WebSocket. One BBR flow alone ran at the link's rate.

## Bytes that a seek cannot overtake

`TCP_NOTSENT_LOWAT` was 32 KiB, but the kernel tests it only when a write needs a new buffer, and first fills the last one to as much as 64 KiB. The driver also gathered
64 KiB for each write. Now a socket whose BBR bandwidth has stayed below 8 Mbit/s gets a mark of 4 KiB and writes with `MSG_EOR`, which ends each buffer. A socket whose
flush has taken 60 ms gets one frame at a time.

Both changes were measured together, against the same commit with a router that lacks them. Cells are the median and the maximum in ms of **only four seeks each**,
one run, beside ten other comparisons that were still encoding their films, at a load average of 50 to 75 on 32 cores.

| 1.5 Mbit/s | Without | With | CDN | Rebuffering in the next 6 s, ms: without, with, CDN |
| --- | --- | --- | --- | --- |
| Queue of 50 ms | 2,106, 4,248 | 1,621, 1,856 | 1,378, 1,446 | 3,292, 4,958, 917 |
| Queue of 200 ms | 3,484, 4,319 | 2,223, 2,954 | 1,406, 1,698 | 7,458, 6,125, 708 |

The cost for fast links was not measured. Every socket is slow until its bandwidth has grown, and each write then ends with a short packet.

## What remains

Seeks on this link are still slower than the CDN's, and playback rebuffers five to nine times as long. With the deep queue the reply takes 490 to 1,120 ms, so about
a second of the canceled read still precedes it. These were not tried:

- Pace a session at the downlink that its viewer reports, so that the queue stays in the router, where a cancellation works.
- Read the buffer of a slow link through one path only.
- Request only the audio from the target on. The whole chunk, up to 48 KB in blocks, precedes the video and takes a quarter of a second.
- Delay the first frame of a seek near a segment's end until playback can go on. The next segment needs another second, so such a seek now stalls.
