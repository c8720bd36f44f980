# The layout of a video segment

## Problem

A seek decodes from the segment's keyframe to its target. It needs no earlier frame to which nothing refers, and in a prototype those
frames were 36% of the bytes. In decode order they lie in runs of about one 16 KiB block, so no whole block can be skipped.

## Options

| Option | Result |
| --- | --- |
| Reference frames, then the others in reverse, so that every seek needs one prefix | The first frame would wait for everything that the rest of the segment needs. Not built |
| Reference frames, then the others, located from the `moof` | A second request through the router to a holder takes over 100 ms, and the skipped bytes take 20 to 60 ms. Not built |
| A plaintext index for holders | Reveals every frame's size. Not built |
| Exact frame sizes in the revision header | About 260 KB per track for two hours, before the first frame of every page. Not built |
| Three bytes of bounds per segment in the track's initialization segment | Chosen: 11 KB per track for two hours. An edit inherits it with the track |

The chunk keeps its length, so manifests, packs and the sequence of lengths are as before. A chapter's first segment stays in decode order,
because its usual target is its start. A title keeps its layout across revisions, since another would prevent healing and reuse.

## Gain by encoder

`cargo run --example seek_bytes FILM...` gives means over targets 50 ms apart, with a decoder lead of 100 ms and the rounding to blocks.
All films are 720p at 4 Mbit/s in 2 s segments. The first is the synthetic film of the CDN comparison. The others are 14 s of street footage
with cuts, and animation: only six segments each. Sizes are KB.

| Film | Segment | Deferred | First frame, decode order | With exact positions | Both urgent ranges | Skipped |
| --- | --- | --- | --- | --- | --- | --- |
| Synthetic, x264 veryfast | 979 | 35% | 608 | 449 | 552 | 14% |
| x264 medium, with added grain | 984 | 25% | 597 | 476 | 587 | 10% |
| x264 veryfast | 1,075 | 17% | 677 | 588 | 731 | 5% |
| x264 medium | 1,099 | 17% | 698 | 611 | 758 | 5% |
| x264 slow | 1,100 | 16% | 702 | 619 | 763 | 5% |
| x265, which the upload re-encodes | 558 | 18% | 366 | 314 | 401 | 6% |
| x264 ultrafast | 1,190 | 0 | 690 | | | |
| Studio's WebCodecs encoder in Chromium | 857 | 0 | 480 | | | |

OpenH264 was not run by itself; it has no B-frames. By their frame headers, libvpx VP9 had no packet that updates no reference, and SVT-AV1
had 9% of its bytes in such packets. That is below the threshold, so neither codec has a parser.

## What failed

The 36% belongs to the synthetic film. Real footage has half of that.

We expected the bounds to be nearly tight. On real footage the two urgent ranges are together longer than the old prefix, because a cut
in the middle of a segment moves the head's bound for every target. That slack costs nothing if the tail's range is sent before the head's
ends: the decoder starts when the frames are there. A separate calculation gave the bytes until then, with a lead of 60 ms:

| Film | Decode order | Exact positions | Tail first | With 4 knots in the tail's bound | With 8 |
| --- | --- | --- | --- | --- | --- |
| Synthetic | 611 | 446 | 511 | 496 | 494 |
| Grain | 600 | 475 | 540 | 523 | 521 |
| x264 medium | 700 | 610 | 682 | 656 | 654 |

Knots would double the index for 3%, so there are none. The gain is about 28% of the tail less 30 KB, so the threshold for reordering a track
rose from a guessed 64 KiB of tail to 128 KiB. The x265 row is now below it. These are byte counts, not times.
