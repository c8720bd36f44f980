# After a recut, a screener opened another chapter

Found by an independent model-run test of the clients.

**Symptom.** "Copy link" on a screener for the trailer gave the keys of the feature.

**Cause.** The note had only chapter numbers, which Studio applied to the latest revision. A form that was opened before
the recut had the same error.

**Fix.** The encrypted note of a chapter screener, also one from `grant --label`, has the link itself. The field follows
the earlier ones, so notes of 0.2.0 still decode. A stale form is refused. Matching chapters by title was not chosen,
because titles need not be unique.

**Cost.** A chapter screener no longer follows edits. One from 0.2.0, or with a link of over 2,048 characters, can be
copied only while its film has one revision. Links that were sent still play.

**Test.** `web/tests/studio-revisions.test.js`: "a chapter screener keeps its link after a recut, and a stale form
creates none".
