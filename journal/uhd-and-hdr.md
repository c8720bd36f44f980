# Keeping 4K and HDR

## Problem

Every film above 12 Mbit/s, and every HDR or HEVC film, became H.264 of at most 1080p in SDR. Segments were limited to
3 MiB. Stored films must still repair from their source, so the new rules are packaging version 5.

## The main track

| Option for HDR that cannot be copied | Result |
| --- | --- |
| Tone-map it, and keep only HDR that can be copied | Not chosen. x265's default GOPs are open and 10 s long, and masters are ProRes, so few real files would stay HDR |
| VP9 or AV1 at 10 bits | Not built. Most iPhones and older TVs, which have the HDR screens, lack those decoders |
| HEVC at 10 bits, with x265 on one thread | Chosen. It repeats its output exactly, so it repairs |

The first design let `--no-renditions` turn an HDR film into one H.264 track. But a repair derives that flag from the
tracks that the revision still has, so removing the last rendition would have made the main track irreparable. The main
track therefore never depends on an option, and the H.264 rendition is always added.

Copying up to 40 Mbit/s at first took 1080p away from viewers on ordinary links: a 1080p source had no 1080p rendition,
because its encoded main track had served as one. A main track above 12 Mbit/s now gets a rendition of its own size. A
test with films that 0.3.0 had uploaded showed the same gap for `--revision-of`, which inherits the saved renditions:
a 20 Mbit/s copy replaced an encoding that had needed none. Such a revision now also gets the defaults.

That test also deleted every pack of four films from 0.3.0 (HDR10 HEVC, 1440p, 20 Mbit/s and VP9). Uploading their
sources with the new code restored downloads that were identical to the earlier ones.

A dense track is cut at 1 s where its keyframes allow it, and otherwise at each keyframe, in segments of up to 15 MiB.
Below 3 MiB, the cuts are those of version 4.

HDR is declared only by the `colr` box in the track's encrypted header, and by its label. The metadata keeps its format.

## The player

"Auto" leaves out HDR on an SDR screen, because browsers tone-map it differently or not at all. It leaves out more than
1080p on a screen with fewer than 1440 rows, which saves volunteers three quarters of the bytes.

## Studio

Studio refused HDR, because no standard says how a canvas draws it. Drawing flat gray frames showed what browsers do, in 8-bit sRGB:

| | Reference white, PQ and HLG | About 460 and 1,000 nits in PQ | Peak of HLG |
| --- | --- | --- | --- |
| Chromium 156 | 187, 187 | 229, 254 | 254 |
| The command line's `tonemap=hable` | 193, 193 | 230, 255 | 255 |
| Firefox 153 | It cannot construct a 10-bit frame | | |

Chromium is close to the command line, though darker in the shadows (34 against 55 at 6 nits). Studio therefore draws two such frames first, and accepts HDR
if the browser passes. It copies the track under the command line's rules, and always adds an H.264 rendition. Our own tone mapping was not built, because
hardware decoders need not expose their 10-bit planes. Chromium on Linux has no HEVC decoder, so that copy is untested, and no HEVC encoder, so HDR that cannot be copied becomes SDR with a note.
Its H.264 encoder takes 2160p at level 5.2, so a large source keeps its size.

## Time

Spans had 10 segments and one thread each, so a clip of 24 s used two cores. A 4K or HDR film now has at least 32 spans
if it has that many segments. Each span used to decode up to two earlier GOPs, which would triple the decoding of a
span of one segment, so a copied MP4 or Matroska source is sought to the exact keyframe. MPEG-TS is not: a seek that
misses its keyframe decodes to the end of the file before it fails.

The source was 24 s of 2160p HDR10 HEVC at 38 Mbit/s. The plain ffmpeg command copies it and makes the same four
renditions with the same filters. `upload` also encrypts and stores them. Each pair is one run on 12 busy cores.

| | `upload`, wall and CPU seconds | Plain ffmpeg | Ratio |
| --- | --- | --- | --- |
| With a separate pass that decodes every frame | 86, 288 | 63, 201 | 1.36, 1.43 |
| With that pass limited to keyframes | 82, 199 | 75, 186 | 1.09, 1.07 |

The separate pass finds damage and changes of format before anything is planned. HEVC can change its format only at a
keyframe, and always gets a rendition, so its encoder's decoder now looks for the damage. Any error repeats the packaging
with the full pass.

[A later test](screens-test.md) found that the other codecs missed the ratio. They can change between keyframes, so the encoder's
filters now check what the plan assumed, and each difference becomes a frame at a wrong time, which the existing check finds:

| Difference | How it shows |
| --- | --- |
| Another size | The filters restart, and with them the frame count. A test fails without this |
| An interlaced frame | It is dropped. Untested, because x264 cannot interlace single frames |
| A packet without a frame | The span may not take a later frame in its position. Untested |

A film without renditions has no encoder, so it gets the separate pass. `showinfo` would report each frame's format directly, but
only at a log level whose other messages would count as damage.

| 2160p H.264 of 30 Mbit/s on 4 pinned cores, wall and CPU seconds | With the separate pass | Without it | Plain ffmpeg |
| --- | --- | --- | --- |
| 8 s, three runs in turn | 14.2, 14.3, 13.0; 35.0, 35.5, 35.1 | 13.2, 12.2, 11.4; 33.9, 30.9, 34.7 | 8.8, 9.1, 9.2; 24.2, 25.6, 27.4 |
| 64 s, one run | | 82.8; 227 | 60.1; 211 |

Both versions yielded the same chunks. The gain is smaller than I expected, and the ratio of 1.2 is met only in the longer clip's CPU time.
The short clip has a process for each second. The longer one's wall time includes storing its packs on a busy machine; that share was not measured.
The AV1 decoder of ffmpeg 5 ignores `-skip_frame`, so AV1 gains nothing there, which a count of the passes had hidden.

### Sources that are encoded

The same checks now serve a source that cannot be copied, unless it is interlaced, has open GOPs, or its frames are repeated or dropped. A test shows that
the chunks are those of the two passes. Each row is one run on four pinned cores of a machine with a load of about 100, as wall and CPU seconds.

| | 80 s of 1080p H.264 with GOPs of 10 s, encoded | 32 s of 2160p H.264, copied |
| --- | --- | --- |
| Plain ffmpeg | 63, 236 | 28, 100 |
| With the separate pass | 116, 285 | |
| Without it | 114, 251 and 234, 290 | 78, 128 and 83, 122 |
| Also with the cluster on tmpfs | 99, 260 and 101, 259 | 37, 119 |
| Also with the process count below | 73, 264 | |

The single pass saves 12% of the CPU time and almost no wall time, which goes elsewhere. In the run of 83 s, the encoders ended after 36 s, of which 6 were analysis,
and storing the packs on the busy disk took the other 47. A clip of 40 s had three spans for four cores, and more spans would change the chunks of stored films.

The clip of 80 s has five spans, and the fifth ran alone for 42 s. The spans of such a last round now join the earlier rounds, with up to 1.5 processes per core,
which changes no chunk and gives a ratio of 1.15.
ProRes and DNxHD have only keyframes, so their first pass decodes everything. The encoder would have to report each frame's colors to replace it.
