# A reordered export dropped the kept audio and restored the removed one

**Found by** an independent model-run test of the fixes to revisions.

**Symptom.** French was removed from an English and French title. After an export with French first, it had only French.

**Cause.** The default stream always took the name `audio`, so two tracks swapped names, and a removal refers to a name.

**Fix.** A track never changes its name. `choose_audio_names` matches streams one to one with saved and removed tracks,
and `move_default_audio` expresses the default by the order of the tracks, which is what players read. A stream that
matches a removed track is left out even if its tag was added or omitted.

**Cost.** The default track can have another name than `audio`.

**Test.** `reordered_export_sets_the_default_audio_and_restores_no_removed_track` in `crates/apps/cli/tests/revisions.rs`,
and `audio_names::tests::stream_keeps_its_name_through_random_exports_and_removals`. The latter generates no export in
which a new stream could be an omitted one with a corrected tag or title, because tags cannot distinguish those.
