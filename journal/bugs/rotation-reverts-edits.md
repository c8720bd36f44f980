# An upload of the same film undid edits

**Found by** an independent model-run test of the command line, and of Studio.

**Symptom.** `--rotate-keys` or `--subtitle` brought back the embedded draft subtitles, removed tracks, and the file's
chapter titles and track names.

**Cause.** The merge matched tracks by name, and took everything but the title's name from the file.

**Fix.** `TitleHistory::merge_film` reads the edits from the title's revisions: an edit is a revision with its
predecessor's main track. A value that an edit replaced does not return, and with the same file every difference is
kept. Embedded subtitles are compared by chunk ID under the saved keys.

**Rejected.** Recording each track's origin in the metadata would not protect the titles of 0.2.0.

**Cost.** A remux with the same video counts as an edit, so going back to the first file keeps the later chapter titles,
with a note. `old-file-reverts-sound-mix.md` removes that cost for new revisions.

**Test.** `upload_of_the_same_film_keeps_edited_subtitles_and_removals`, and `studio-repair.test.js`.
