# Other keyframes moved the parts of a film without chapters

**Found by** an independent model-run test of the clients.

**Symptom.** Of two exports of 620 s with keyframes 48 and 70 frames apart, the second counted as a recut. It could not
keep added subtitles, and the rental stayed on the first.

**Cause.** A part starts at the segment nearest to each 5 minutes, and a chapter at a keyframe within 0.25 s, so the
times differ.

**Fix.** `Metadata::differs_by_keyframes` recognizes chapter times that those rules can yield for one cut. The
storefront then keeps chapter prices, and moves rentals of the film and of subtitles. A chapter's rental still needs
equal times and chunks. The revision still gets new keys, so no earlier chapter link opens more of the film. Its
subtitle segments must end at the new times, so `upload` downloads the saved ones and cuts them again. Packaging the
export at the saved times was rejected without being built: it would encode a copyable film again, at 1080p at most.

**Cost.** Such an upload needs the saved subtitles to be readable, and otherwise fails after 60 s with the remedy. Its
repair needs the subtitle files: `upload FILE --revision-of TITLE_ID --subtitle LANG=FILE`. A chapter that the owner
moves by up to 0.5 s is no recut either.

**Test.** In `crates/apps/cli/tests/revisions.rs`, `export_whose_keyframes_move_the_parts_keeps_added_subtitles`; and
`metadata::tests::distinguishes_other_keyframes_from_a_recut`.
