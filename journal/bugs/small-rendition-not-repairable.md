# A repair left out a rendition under 64 lines

**Found by** a model-run review, as a lead that a test then confirmed.

**Symptom.** The repair of a dense film of 320x54 failed, and reported `video:54p` as having no source.

**Cause.** A default rendition can have the source's size, but the names of saved tracks were parsed like `--rendition`,
which accepts only even sizes from 64.

**Fix.** Saved names are parsed as plain numbers.

**Cost.** None.

**Test.** In `crates/apps/cli/tests/revisions.rs`, `repair_restores_a_default_rendition_that_no_option_can_name`.
