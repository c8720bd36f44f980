# The chapters of a losslessly trimmed file were shifted

**Found by** an independent model-run test of the clients, which wrote the edit lists itself.

**Symptom.** Edit lists trimmed 2.5 s from every track of a MOV file, including its chapter track. The command line started each chapter
1.5 s early and dropped the first (6 of 6). Studio started each 2.5 s late.

**Cause.** ffmpeg moves the edit of a text track to a sample boundary, and Studio's parser ignores edits.

**Fix.** From packaging version 3, both read the chapters' media times and map them through the chapter track's edits, with
`MovieTrack::present_chapters`. A note counts the chapters that the edits hide.

**Cost.** One more run of ffprobe for such a file. Chapters in a `chpl` box alone have no edit list, and keep their times.

**Test.** `applies_the_edit_list_of_a_chapter_track`, and "the edit list of a chapter track moves the chapters" in `studio-revisions.test.js`.
