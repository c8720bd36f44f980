# The player on hls.js

The pipeline of [media-source.md](media-source.md) replaced this design.

hls.js provides buffering, rendition switching and Media Source handling. Our loader gives it only
verified plaintext. These are the places where its assumptions and ours differed.

## Locked chapters

A rented chapter must play to its last frame, and unlocking must not reload the page.

| Option | Result |
| --- | --- |
| One playlist of the whole film, with the loader waiting at a locked segment | Not built. Media Source holds back the last frames until `endOfStream`, which also cuts the duration. |
| Only the granted segments, joined by discontinuities | Not built. The player's time would differ from the film's, and playback would skip locked chapters silently. |
| One stream per run of unlocked chapters, with `timelineOffset` | Chosen. The test sees the frame at 11.96 s of a chapter that ends at 12 s. |

A new stream starts only when playback leaves the run, so an unlock never interrupts the picture.
hls.js did not seek to a start position that equals the offset: it buffered 30 to 32 s and waited at
0. The player now sets the position itself.

## Edit lists

A backward seek to exactly 2.0 s hung, and a seek to a segment boundary loaded the previous segment
first. Video with B-frames was stored with an edit list of 80 ms. Chromium applies it and hls.js
ignores it, so hls.js placed segment 1 at 2.08 s and saw a hole before it. Packaging now uses negative
composition offsets. Audio keeps its edit list of 21 ms, so a seek into the first 21 ms of a segment
still loads one more audio segment.

The first suspect was hls.js's record of evicted segments, which turned out to be correct.

## Seeks

hls.js asks for video and audio separately, which would be two requests to a router. The player
starts one read for both at the moment of the seek, pins the rendition, and lets hls.js's requests
join it. On loopback the first frame follows the verified segment by about 56 ms (medians of 921
seeks: 56 and 112 ms). We did not measure the design without the joint read.

## Bandwidth estimate

The first loader reported a read's whole duration as transfer time. On loopback the player then
showed the 144p rendition 3 s after its start, presumably because a handshake dominated the first small
segment. It now reports the time from the first slice to the last.

The first test of adaptation limited the whole loopback interface to 1.2 Mbit/s and failed with "no
replica sent data". That limit also covered the routers' own links and counted relayed bytes twice. The
test now limits only the viewer's downlink, at the same rate.

## Errors

hls.js skips a segment or gives up after a few failed loads. The loader therefore never reports an
error to it. It retries every second, and the page shows the cause whenever playback is waiting, so
playback resumes by itself when a holder returns.

## "Loading" without an end

Two scripted loads stayed on "Loading", before the worker and the JSON requests had timeouts. No log
of them exists, and their cause is still unknown. We audited each wait up to the first frame, and
loaded the page on contended cores:

| Condition during the load | Loads | Played |
| --- | --- | --- |
| No fault | 377 | 377 |
| A new browser profile and a storefront rental | 490 | 490 |
| Any subset of 3 routers paused for up to 4 s | 290 | 290 |
| Any subset of 3 routers killed and restarted | 275 | 274; one showed "No replica sent data for 5s. Retrying." |
| An interface address added and removed | 526 | 526 |
| Garbage collection every 30 ms in the page and the worker | 130 | 130 |

The last two rows tested wrong guesses: that `ERR_NETWORK_CHANGED` aborts a loopback request, and that
Comlink's finalizer releases a port that is in use. The audit found no lost wakeup, but two states
without an end, which tests now cover:

- `main.js` fails to load. The HTML says "Loading", and all timeouts were in that script. The content
  security policy forbids an inline handler and a second script can fail too, so the HTML has a notice
  that a CSS animation hides for 10 s. Without the style sheet it shows at once.
- The browser has no Media Source Extensions. The error came after the session had opened, so it was
  only a warning below the picture. The page now checks at its start, before a viewer can pay.

## Relay-only mode and the first visit

A reader probes its reachability as soon as it connects, which would reveal a new viewer's address
before they could choose relay-only mode. The page opens the title in relay-only mode and reconnects
in the chosen mode at the first play or seek. This costs one more session set-up before the first
frame.

## Testing

Playwright reports every page as visible, even in a minimized window, so a "hidden tab" test would
have passed without hiding anything; the test's assertion on `visibilityState` caught it. Playwright
also denied storage to the embedded frame and could not start Debian's Firefox. Those three tests use
Puppeteer with the browser's default settings.
