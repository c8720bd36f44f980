# Locating several segments per request

## Problem

A viewer sent one locate request per segment. While it fills its buffer after a seek that is about 22 requests in 20 s, at 83 µs each on the
core thread, which is more than everything else that a new viewer costs.

## Options

| Option | Result |
| --- | --- |
| The player reads eight segments at once | Not built. It would choose one rendition and one deadline for 16 s, and a seek would discard more |
| Every playback reply has eight segments | Not built. A router finds hot packs from their requests, and a viewer with an old reply would keep reading overloaded holders. Cold playback costs a router 5% at Navalia's peak |
| Replies that cross into the next pack | Not built. Sources, lanes and the hot flag would need an entry for each pack. Packs last about 30 s, so a reply has six segments on average |
| **The router adds up to seven segments of the same packs, for an audience of about 30 or more** | Chosen. The player and the reader's interface do not change |

## What had to follow

- Demand counts a request once for each segment, so that a pack's score is as before.
- A cache counts its viewer for the reply's 10 s in addition to the usual timeout, and is charged all segments.
- The router's estimate of a buffer added one segment per request. It now follows media positions, so it does not depend on how many of the
  located segments the viewer plays.
- The capability has one priority. The reader lowers it once its buffer is safe, and asks again if it needs a higher one.
- The forecast of fills still sees only the first segment. A large audience needs one fill per segment, which is a small share of the uplink.
