# The player's controls on phones

## Problem

The controls were a bar below the picture, with three menus. In landscape they were below the fold, and in full screen
they took 40% of the height. An iPhone had no full-screen button. A `touchend` handler canceled every tap while the
controls were hidden, including the first one on an overlay's button.

## A library or our own controls

| Option | Script, with Brotli | Result |
| --- | --- | --- |
| Media Chrome 4.19, all elements and menus | 45.4 kB more | Not used |
| Media Chrome, only the nine elements and the menus that we need | 41.5 kB more | Not used |
| Our own, with thumbnails and time links | 3.2 kB more, from 13.8 kB | Chosen |

Media Chrome could load after the first frame. But its elements have 28 inline `<style>` blocks, which the page's
content security policy forbids, and that page holds keys. It also reads time and duration from the video element,
whose stream covers only a run of unlocked chapters, so it would need an adapter for every property.

The settings are native `select` elements in one panel, which is a bottom sheet on a narrow screen. Phones open their own
pickers for them, and keyboards and screen readers need no code of ours.

## Taps

A tap on an outer third reveals the controls only after the 300 ms in which a second tap would skip. Otherwise the
scrubber could appear under the second tap. Hidden controls ignore only fingers, because a mouse reveals them by moving.

Desktop Firefox gave the page no event at all for one tap in a test. Its own picture-in-picture button, on the right of
the picture, had taken it. The tests turn that button off.

## Subtitles under the controls

Shrinking the picture for the controls was the old answer, and the reason for the 40%. Chromium and WebKit move all cues
with `::-webkit-media-text-track-container`. Firefox lacks that selector, and Chromium 156 lacks `VTTCue.lineAlign`, so
neither method serves both. In Firefox the page moves the cues that have no position of their own.

## Buffering

A longer buffer for everyone would cost volunteers' uplinks for media that is never watched. It therefore applies to
devices with a coarse pointer, and only grows by what has played since the last seek, up to 120 s or 60 MB. After
`endstreaming`, a `ManagedMediaSource` gets only the 4 s that a seek needs, so an iPhone sets its own limit.

## Time to the first frame

`npm run benchmark:playback -- start slow-start`, in ms from the navigation with an empty cache. The three builds ran
alternately on a machine with a load average of 80, so differences below 100 ms are noise.

| Build | 50 Mbit/s, 45 ms | 4 Mbit/s, 60 ms |
| --- | --- | --- |
| Release 0.3.0 | 938, 826, 939, 861 | 1,701, 1,681 |
| With these controls and thumbnails | 881, 890, 882, 889 | 1,868, 1,713 |
| Also with translations, embedding and the faster start of a seek | 888, 886, 826, 769 | 1,650, 1,646 |

The second row has 11 kB more to load, including the WebAssembly module, which is 22 ms at 4 Mbit/s.
