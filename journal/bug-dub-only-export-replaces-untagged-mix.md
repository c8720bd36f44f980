# An export with only a dub replaces an untagged main mix (open)

**Found by** an independent model-run review of [an earlier fix](bug-tagged-export-keeps-old-default-audio.md). 0.2.0 does the same.

**Symptom.** A title has an untagged mix and a French dub. After `upload --revision-of` with only the untitled dub, the latest
revision has French twice and lacks the mix, without a note. Earlier revisions keep it.

**Cause.** The export has the same tags as one whose mix is newly tagged as French.

**Attempt.** Matching by language alone (2ed8056) was right for this export and wrong for that one. A fix must compare the sound, or
refuse both.

**Test.** `export_with_only_a_dub_keeps_an_untagged_default_track`, an expected failure.
