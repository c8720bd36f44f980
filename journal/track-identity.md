# Track identity

## Problem

A new export's audio and subtitle streams must replace their own tracks, because removals, links and rentals name tracks.
Containers give a stream no stable ID. 0.3.0 guessed with six steps for audio and ten rules for subtitles, and read titles
and flags back from menu labels. Each rule had been added for one bug, and several caused the next: the generated title
"Hearing impaired" fixed [one](bugs/hearing-impaired-stream-replaced.md), needed
[an exception](bugs/moved-hearing-impaired-flag-swaps-tracks.md), and then [swapped tracks](bugs/corrected-flag-swaps-tracks.md).

No set of rules can be right. If tracks A and B meet an export with one changed stream, the file is the same whether it is A or B.

## Decision

Match on unambiguous evidence, or refuse and print the `--map` options. One function, `match_streams`, serves both kinds:
the owner's choice, the stored mapping of the same file, unique content, unique title, order. The
[manual](../docs/filmmaker/command-line.md#which-track-a-stream-replaces) has the conditions. The revision records each stream's
language, title and flags as fields (metadata version 3), beside the mapping that 0.3.0 already stored for repairs.

| Question | Choice and reason |
| --- | --- |
| Content only within a language? | No. With an untagged mix and a French dub, an export of the mix that is now tagged French would overwrite the dub by order. Equal content therefore also matches across a missing tag or a forced flag, and vetoes every weaker rule. |
| Search for the assignment with the fewest flag differences? | No. If no flag is gained by one pair and lost by another, order is minimal for each flag, and so for their sum. The test is linear, and errs only toward a refusal. Having a title and being the default count as flags. |
| Two different titles at one position? | Refuse. "Commentary" and "Description" cannot be told from "Stereo" and "Stereo mix". |
| Should every unmatched track cause a refusal? | No. A title with an added dub would refuse each export that gains any language. Added and removed tracks count only in a compatible language. |
| `--map STREAM=new`? | No. A repeat of the command would add the track again. The option names the unused track, so it is idempotent. |
| Is `--map` part of the source fingerprint? | No, so that the command repairs its revision with or without it. |
| Is another mapping of the same file an edit? | No. An edit keeps replaced streams out of later uploads, which would make a wrong choice permanent. |
| Does Studio ask? | It has nothing to ask. It uploads only a title's own file, and a new cut becomes a new film. It applies the stored mapping, which it ignored before. |

A wrong guess: matching by order within a language seemed safe on its own. `export_with_only_a_dub_is_identified_by_its_sound_or_refused`
showed that a changed default stream tagged French can be the untagged default track. That is a moved default flag across
languages, and is refused.

An independent model-run test found that only a track's latest version was compared. After `edit --subtitle` had corrected
track A, an export with a changed B before the original A matched by order: B overwrote the correction, and A replaced B. A
reordered remux of an older export swapped tracks likewise. Earlier versions now veto titles and order. They select no track,
because an earlier version can be a wrong `--map` or a mislabeled export. Equal content also makes a removed track a
candidate, which had returned under a new name once its language tag was corrected.

## Earlier releases

Their revisions have no stream records, so `SavedTracks` infers them from names and labels. An inferred title that is
really the owner's label contradicts the order, which costs a refusal. Before packaging version 3 the forced flag is unknown, so such a
track matches a forced stream only by content or title. A title that earlier releases did not read from MP4 files is a flag
that is only gained, so `remove_unread_titles` is gone too.

## Cost and limit

Of the 52 real-process tests of revisions, five now pass `--map` for an export that 0.3.0 guessed. Three of them
omit one of two untitled streams and change the other.

Order was wrong if two untitled streams with equal flags changed both their content and their positions. Such an export is
[now refused](bugs/identical-streams-exchange-tracks.md), and the stored mapping is [applied by position](stream-inventory.md).
