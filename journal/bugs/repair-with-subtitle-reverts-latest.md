# A repair that named a subtitle file reverted the title

**Found by** an independent model-run test of the clients.

**Symptom.** A superseded export had copied the saved subtitles. Its documented repair, with `--subtitle`, exited with
0, healed nothing, and replaced a later cut or edit (2 of 2).

**Cause.** A repair ran only if a revision had the source fingerprint of the command, which covers its options.

**Fix.** An upload with other options also first repairs the revisions from its video file, so the rule applies that a
run which restored packs adds no revision. It succeeds if its chunks are those of the latest revision.

**Cost.** New options for a title that needed a repair can take two runs, and the first says so. Rolling back to an
export that has lost a track from another file needs that file or `--rotate-keys`.

**Test.** `repair_that_names_an_inherited_file_keeps_the_latest_revision`.
