# An independent test of phones, TVs, embedding and languages

Someone who had not built these features used them from the manual, in Chromium and Firefox. No key, token or locked
picture leaked. Each fix below has a test.

## What was wrong

| Finding | Fix, and what was rejected |
| --- | --- |
| Any site could navigate a viewer to `/checkout`, which created an order and opened the payment page of an offer that the site chose | With a `Sec-Fetch-Site` of another origin, the viewer gets the title's page. Browsers that omit the header are not protected. Requiring `terms` would not help, because anyone can read them |
| A TV's token could start and cancel its viewer's payments | Both are refused |
| By the code, one address could fill the 100,000 pending TV codes in 100 s, after which no TV got one | A new code replaces the oldest, so a flood shortens codes to 100 s. A limit per address needs a column, and fails against many addresses |
| On a TV, an arrow key that reached a locked subtitle track left the player | The menu records the key before the TV's listener changes it |
| If the phone rented a film before the TV's "See offers", the TV showed its QR code forever | The player passes the rentals that it knew, and the page compares with those |
| Firefox drew the last line of a subtitle across the scrubber | Its `vtt.sys.mjs` moves a cue by its whole height for `center` and by half for `end`, the reverse of the specification. The test compares screenshots, so it fails if Firefox changes. Negative line numbers would need the count of wrapped lines |
| Menus truncated long labels, in both orientations | The panel grows, and on a phone such a menu gets its own row |
| In a frame of 320x180, a message pushed the controls out | The message scrolls |
| A carried-over language selected an audio description or a commentary | Such labels are skipped, unless the viewer chose that very label. The metadata has no flag, so a commentary with another title is still selected |

The assertions on covered subtitles and truncated menus had been dropped with the old controls, and both failed when
they were restored. The drag past the scrubber's end passed.

The deleted test `switches_up_only_when_the_larger_segment_fits_in_the_buffered_time` fails as it was: at 1.2 Mbit/s the
stream now takes the larger rendition for its second segment, not its third. That is right, because the segment is whole
in time and nothing stalls. The restored test keeps both inputs, adds two with 400 ms of lead, of which one must wait,
and requires playback without a stall.

## Page to first frame

`npm run benchmark:playback -- start slow-start` with a film of 60 s, alternately on four pinned cores, in ms.

| | 50 Mbit/s, 45 ms | 4 Mbit/s, 60 ms | Page, script, style and module, with Brotli |
| --- | --- | --- | --- |
| 121f327d | 799, 818, 828 | 1,670, 1,673, 1,654 | 348 kB |
| Now | 822, 762, 774 | 1,566, 1,592, 1,557 | 398 kB, and 8 kB for a translation |

The 50 kB are 100 ms at 4 Mbit/s. The smaller first rendition probably hides them; that was not measured separately.

## Thumbnails

One run of 7 positions each, as median and maximum in ms, while the film played.

| | Thumbnail | Seek after it | Seek without one |
| --- | --- | --- | --- |
| 50 Mbit/s, 45 ms | 95, 235 | 76, 106 | 96, 153 |
| 10 Mbit/s, 60 ms | 420, 770 | 433, 528 | 480, 675 |

On the slower link the read probably waits behind the film's own read-ahead. Pausing that while the pointer is on the
scrubber was not tried.

## Upload time

8 s of 2160p on four pinned cores, one run each, as wall and CPU seconds. `upload` also encrypts and stores its tracks.

| Source | `upload` | Plain ffmpeg | Ratio |
| --- | --- | --- | --- |
| H.264, 35 Mbit/s | 14.3, 29.8 | 9.6, 21.4 | 1.48, 1.39 |
| VP9 with HLG, 26 Mbit/s | 20.7, 47.7 | 17.5, 33.4 | 1.19, 1.43 |

These sources were decoded twice, which has [since changed](uhd-and-hdr.md#time).
