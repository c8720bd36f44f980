# Read capabilities

## Problem

A tab served whoever named a pack ID. A router relayed any pack for a session with any valid ticket, or for one that called itself a tab.
A viewer who had noted pack IDs therefore read on after its link was revoked.

## Decisions

**The clock.** A holder has sessions with 2 of 12 routers, so it usually has none with the issuer.

| Option | Why not, or why |
| --- | --- |
| Wall clock | A volunteer's wrong clock would refuse every read, or honor capabilities for days |
| One cluster clock, the maximum of all routers' | It moves back when all routers restart, which revives old capabilities, and the sides of a split can disagree |
| **One clock per router process, with a random ID** | Routers send each other a reading every second, and all readings to each session at its start, on a change and every minute. A restart ends the old clock's capabilities |

**Cache fills.** A cache must read from its parent or a router.

| Option | Why not, or why |
| --- | --- |
| A capability for each cache and pack | One more message per cache, a race with the viewer's read, and no renewal after the assigning router fails |
| The viewer's capability lists the caches and their ancestors | Up to 576 bytes in every read, on each of 12 lanes |
| **The viewer's capability is marked as forwardable** | Only for hot packs, and only in reads from caches. Whoever sees it was chosen to carry those blocks. A viewer who leaks it could as well leak the bytes |

**Routers' own reads** (audits, and the second leg of a relay) present nothing. The tab learns the verifying key from the same session, so a
signature would add about 70 µs and no protection. It would also stop a router from merging the reads of several viewers.

A server remembers the last four verified capabilities of each link, so a fetch costs it one signature check.

## What the tests found

A download on a 0.5 Mbit/s link completed after a takedown. The reader ignored a new router's refusal of a title that was already open, and
kept retrying with "not open". It now fails the read with the router's reason.

## A restarted issuer

Sweep seed 20008895 kills four of five routers for half a second during a premiere. Each new clock replaced its router's old one, so all running
reads and cache fills were refused as expired, and viewers asked again only after 2.2 s without data: 2.08% of the playback stalled. Routers now keep
an ended clock for one lifetime, and pass the clocks that they have read directly to each other, so the restarted router learns its own earlier one.
The seed passes. If all routers restart together, the old clocks are still lost, and readers renew their capabilities when they starve.
