# One inventory of a file's streams

## Problem

Studio and the command line each numbered the streams that they could read. A revision of the same file was then mapped by
those numbers, ahead of content and language. Three model-run tests overwrote a track with another stream and exit status 0:
by [an omitted AC-3 stream](bugs/omitted-stream-shifts-audio.md), [another default](bugs/default-audio-differs-swaps-tracks.md)
and [unreadable WebVTT](bugs/unread-webvtt-shifts-subtitles.md). An ffmpeg upgrade could shift the numbers as well. Three more
bugs came from taking every track that the latest revision lacked for one that its owner had removed.

## Decision

From packaging version 6, `inventory::name_streams` names every audio and text stream from the container's headers, whether
or not the program can read it. Both programs record all of them in the revision.

| Question | Options and choice |
| --- | --- |
| Who reads the headers? | One reader for both would have made MP4 and Matroska depend on it where ffprobe is more tolerant, and the ten other formats need ffprobe anyway. So Studio uses the reader, and the command line ffprobe plus the three Matroska fields that it lacks. A differential browser test compares every track's label and decoded content. |
| How does an earlier upload select a track? | By position in its record, if that has as many streams of the kind as the file has now. An incomplete record is a subset in the same order, so an equal count shows that it is complete. Mapping by name needs to know which program and ffmpeg numbered it, which revisions do not say. |
| Also compare a record with the readable streams alone? | No. With unreadable WebVTT before a compressed SubRip stream, each program reads one, and not the same. |
| Revisions without a record? | They are matched like another export: by content, title and order. Letting content or language veto their numbers would miss two untagged streams, because the programs' chunks can differ. |
| A flag for omitted streams? | No new field. A recorded stream that no revision has a track for, and that is not among the removed ones, was left out. That also reads the revisions that 0.4.0 saved wrongly, which a flag would not. |
| Do omitted streams take part in matching? | Yes, or a readable stream would take the track of an unreadable one. They cause no refusal themselves, and one that the latest file also omitted is skipped, so that an iPhone's spatial audio needs no `--map`. |

Repairs package by the saved revision's version, with its numbers and Studio's earlier default.

## Wrong guesses

- The command line was assumed to number a default stream first, as the manual said. The differential test showed that its
  matcher [renumbered a first upload](bugs/first-upload-renumbers-default-audio.md) in the file's order.
- Studio took its demuxer's track ID for the container's. It is [a position among the listed tracks](bugs/studio-confuses-track-ids.md),
  which the differential test showed with a compressed track.
- [The matcher's design](track-identity.md) had rejected a refusal of streams with equal tags as inconvenient. It is needed
  here in any case, because the order of an earlier Studio's tracks is not that of the file.

## Cost

A title can have gaps in its numbers. A recut with two untitled streams of one language needs `--map`, and so can the first
command-line upload of a film from an earlier Studio. One difference remains: Studio reads the language code 0 of an MP4
audio track as none, and ffprobe as English.
