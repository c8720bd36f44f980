# Thumbnails from keyframes

## Problem

The scrubber had no pictures. They must appear within 150 ms, for stored films too, never for a locked chapter, and
must not slow the seek that follows.

## Options

| Option | Result |
| --- | --- |
| A sprite track, as YouTube has | Not built. Stored films lack it, only an owner can add a track, and existing links would not grant it |
| A second video element with its own stream | Not built. It reads whole segments, and holds a second decoder on a phone |
| The first frame of a segment of the smallest rendition, decoded with WebCodecs | Chosen |

A locked chapter has no key, so the worker cannot decrypt its keyframes and does not request them. The read names the
first half of the chunk with a seek's layout, and is canceled when the keyframe has arrived. A still scene, whose
keyframe is most of its segment, costs a second read.

A film has at most 300 thumbnails, on a grid that restarts in each chapter. The grid is the same for all viewers, so
routers' caches serve a popular film's thumbnails.

At most two reads run, none starts while the video element seeks, and a new stream cancels them. A drag used to seek at
every move. It now seeks where a mouse is pressed and where the drag ends, and reads ahead where the pointer rests.

## Results

`npm run benchmark:playback -- thumbnails`: Chromium on 50 Mbit/s and 45 ms, a film that release 0.3.0 had uploaded, and
14 positions of each kind per run, none of them read before. The machine had a load average of 80.

| Median and maximum, in ms | First run | Second run |
| --- | --- | --- |
| From the pointer's move to its thumbnail | 103, 144 | 108, 149 |
| A seek after that thumbnail | 77, 231 | 95, 161 |
| A seek without one | 126, 194 | 124, 194 |

The seek after a thumbnail is usually faster, because the resting pointer has started to read its segment. A thumbnail
needs at least one round trip, so a link with a much longer one misses 150 ms. [A later test](screens-test.md) measured a slower one.

## Busy links

A filled buffer now stops growing while the viewer browses. That did not help the benchmark, which hovers 1.5 s after each seek, while the buffer is still short.
These are the median and maximum in ms of one run each, on a machine with a load of about 100:

| | Thumbnail |
| --- | --- |
| 50 Mbit/s, 45 ms | 112, 292 |
| 10 Mbit/s, 60 ms | 463, 2,778 |
| The same without seeks, 20 s after a pause | 286, 2,028 |

The outliers are not diagnosed, nor did we check that the paused player had stopped reading. A round trip and the link's full queue take 110 of the 150 ms,
so a read on demand can hardly meet the target beside playback. Reading a coarse grid of thumbnails in advance could, at a cost in traffic for every viewer, and was not built.
