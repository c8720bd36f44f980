# `--revision-of` added the default renditions

**Found by** an independent model-run test of the command line.

**Symptom.** A title without renditions got 480p and 360p with its next revision.

**Cause.** An empty list of saved sizes meant "use the defaults".

**Fix.** A revision of a title without renditions has none, unless `--rendition` names one.

**Cost.** A film of 0.1.0 gets renditions only through `--rendition`.

**Test.** `revision_of_a_title_without_renditions_adds_none`.
