# A new viewer in Chromium

## Problem

New Chromium viewers had a p99 of 3.5 to 4.1 s in [a premiere](browsers-on-real-machines.md). The [page's start](page-start.md) was then redesigned in the simulator, in which a peer connection costs no time,
and no browser was measured.

## Method

One new Chromium 156 with an empty profile, behind a restricted NAT and an emulated link of 50 Mbit/s and 40 ms, opened an announced title and clicked as soon as the button appeared. Three routers reported
a high price, because their relay budget was spent, and 42 native tabs were the caches. An initialization script recorded each step. The browser, routers and tabs had six cores of a busy machine. Times are medians of five runs, in ms
from the click.

## What the trace showed

| Step | Before | After |
| --- | --- | --- |
| The first peer connection starts to gather | 19 | 9 |
| The probe has a socket | 75 | 46 |
| The first STUN answer | 111 | 79 |
| The first answer to an offer | 197 | 127 |
| The first channel is open | 433 | 311 |
| Peer connections constructed between the click and the end of the seek | 28 | 1 |
| Runs in which the routers sent the whole segment | 4 of 5 | 0 of 5 |

1. **The page took its own delay for blocked UDP.** It waited 100 ms for a STUN answer, counted from its request to the driver. The main thread needs 4 to 6 ms for each of 13 peer connections, and the probe's next steps
   queue behind them. So even on a fast machine the viewer asked as one without UDP, and a busy router pushed the whole segment. It asked for lanes only in a second request. In a crowd, that is the load that the redesign had been meant to remove.
2. **It replaced its 12 offers while their answers arrived.** The [spare offers](browser-connections.md#why-the-first-check-was-late) that prevent this do not exist yet at the first seek.

## Changes

| Change | Why |
| --- | --- |
| Silence counts from the probe's first description, which every driver reports when it has sent the requests | It holds on a machine of any speed. A longer timeout would delay every viewer without UDP |
| The page constructs 13 peer connections, one per task, while it waits for the title | Without a local description a connection has no socket, so this sends nothing. A test counts the datagrams. A page whose saved mode is relay-only constructs none |
| A viewer replaces no offer from its first handshake until a channel opens, for at most a second | A second seek in that time creates its offers when it needs them, a round trip later |

The three were measured together. The second and third rows of the table come from the construction in advance, the sixth from that and the delayed replacement, and the last needs the first change on any slower machine.
The table's build delayed the replacement for the whole second. That was shortened, because the next request needs offers too, so the 12 replacements now overlap the transfer but not the handshakes. The shorter delay was not measured in a browser.

**In this test the segment now arrives later**, after 611 ms instead of 471. The routers only claimed to be busy, so their whole push was faster than the lanes. The gain is that of a crowd, whose pushes would queue. One viewer cannot show it.

## The time before the click

With the pages served over the same link, without TLS: the HTML at 53 ms, the routers' sockets open at 235, the module at 397, the viewer started at 430, and the button at 510. The module's 374 KB need seven round trips, and hide the
sockets, the style and the script. What follows is one round trip for the header, and 70 ms of compiling and first calls.

| Option | Result |
| --- | --- |
| Constructing the connections as soon as the session exists | The button came 35 ms later, because the viewer's start waited for the main thread. They now follow that start: 507 against 513 ms over the link, and 444 against 395 from localhost, where single runs differed by 140 |
| The worker fetches the routers' list itself | Not built. From localhost, the first layout and the script delay the sockets by about 100 ms. Over a link the module hides that |
| The ticket in the preconnected sockets | Not built. It would save one round trip of thirteen, and a rented title's link arrives only after those sockets have opened |
| Data channels and offers in advance too | Not built. A channel can be transferred only in the task that creates it, and they take under 20 ms together |
