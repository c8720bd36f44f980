# The player's Media Source pipeline

## Problem

Beside nginx and hls.js, a cold seek took 1,406 ms against 373 ms at 50 Mbit/s and 45 ms. The browser
caused three parts of that. hls.js appended only whole segments. Chromium began to decode only after
that. The first click replaced the worker and its sessions, and 1.7 MB of files were not compressed.

All timings below are from Chromium 156 on a 32-core machine with a load average of 40 to 110. They
show directions, not results.

## Appending

The worker decrypts each proved block, and writes the whole samples that it has as a new fragment.
Appending a partial `mdat` also works in Chromium, but a canceled segment then needs `abort()`, and no
frame can be dropped or retimed. The SIV tag covers the whole chunk, so 16 known bytes of the `moof`
box test the key before anything is released, and the tag is checked last.

The buffer is one contiguous range, which a seek outside it empties. Keeping several ranges would
save a read when a viewer returns to an earlier position. It would also keep partial segments, and
Chromium skips to the next keyframe when a segment that it is decoding is appended again.

## Decoding while the segment arrives

Chromium decodes nothing until its buffer covers the target. The experiment appended one frame of a
720p film at a time, without a network, for a seek to frame 26. The table gives the median of 7 seeks,
in ms from the append of the last needed frame until the target was presented.

| Variant | 3 ms per frame | 7 ms | 15 ms | First frame |
| --- | --- | --- | --- | --- |
| Unchanged samples | 134 | 110 | 103 | exact |
| The keyframe lasts until the target | 89 | 26 | | the keyframe, then up to 7 frames late |
| The same, and the second sample takes the keyframe's timestamp | 69 | 7 | 5 | exact |

The second variant failed: Chromium shows the keyframe and starts its clock. The third works, apparently
because Chromium looks up a decoded frame's duration by its timestamp, and the second sample replaces
the entry before an H.264 decoder returns the keyframe. No specification fixes that, so the rewrite
is limited to H.264 in Chromium, and the page turns it off and seeks again if the keyframe is ever
presented. Hardware decoders are untested. A test compares the pixels of cold and buffered seeks.

The gain needs the prefix to arrive early. In four cold seeks at 50 Mbit/s, the first video bytes were
released after 239 to 407 ms and mostly at once, so little decoding overlapped the transfer.

Frames before the target to which no frame refers are dropped before the append. That saves decoding
but no bytes, and its gain alone is not measured. Not reading them needs a new segment layout.

## Page start

| File | Before | After, with Brotli |
| --- | --- | --- |
| main.js | 617 KB | 12 KB |
| viewer_bg.wasm | 1,081 KB | 312 KB |

The page preloads the module, the worker's script and the configuration. A worker's own requests do
not use a page's preloads, so the page compiles the module and starts the worker from a blob. The
worker opens its WebSockets while the module loads. Peer connections are created after the first
frame, because they occupy the main thread. These changes were not measured one by one.

A click on a page that had been idle for 2.5 s showed the next frame after 118, 111 and 101 ms on
links of 200, 50 and 20 Mbit/s (one run each), against 997, 1,014 and 1,597 ms before.

Not done: the first read waits for the title's header, one round trip after the first message,
because the tracks and the resumed segment are known only from the encrypted metadata.

## Scrubbing

Each seek used to cancel the one before. From the third seek of a burst, the player now waits for a
picture before it starts the next, and shows keyframes. With a held arrow key at 50 Mbit/s and 45 ms,
one run gave 6.5 pictures per second with the smallest rendition, and 3.8 with 720p at 4 Mbit/s.

## Renditions

The first estimate was a constant 3 Mbit/s. On a 1.5 Mbit/s link that stalled for 5.0 s in the first
two seconds of the film. The rate of the module's download replaced it, which left 2.9 s (one run
each). That link still stalls: it received 2.5 MB for 12 s of media at about 1 Mbit/s, because of
duplicate requests (slow-downlink.md).

The reader's estimate is the best rate of its last three reads. A playback read may use its whole
deadline, so its rate only bounds the downlink from below. The player therefore keeps its earlier
estimate while reads meet their deadlines. With 0.3% loss, reads do take until their deadlines, and
the buffer stayed at 2 to 6 s in runs of 15 s at 10 and 20 Mbit/s.
