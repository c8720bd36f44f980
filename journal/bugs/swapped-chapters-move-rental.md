# Swapped chapters moved a rental

**Found by** an audit of the journal, and reproduced by an independent model-run test of the storefront.

**Symptom.** A revision swapped the content of two chapters and kept their times and titles. A viewer who had rented
the first chapter then got the third one's content.

**Cause.** The storefront compared only chapter times and titles, and neither says anything about content.

**Fix.** The metadata records a source for each chapter. An upload keeps a chapter's source if it is from the same video
file, or if the chapter's main video and audio chunks equal the saved ones; an edit keeps all. A chapter's rental moves
only between equal sources. The audio counts because chapters can share a still picture. A revision without sources is
identified by its leaf root, because the source fingerprints of equal edits of different films are equal.

**Cost.** A chapter's rental stays on its version after an export that encodes its picture or sound again, and after
an edit that 0.2.0 made to tracks. A revision reads its unchanged chapters once more. The header grows by 16 bytes per
chapter. On a film of 0.2.0, the first edit that changes nothing adds a revision, unless it repeats a saved `edit`.

**Test.** `chapter_rental_follows_only_revisions_with_its_picture_and_sound`, and
`chapter_rental_follows_an_edit_and_a_remux` on the data of 0.2.0.
