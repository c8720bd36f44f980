# Two streams with equal tags exchanged their tracks silently

**Found by** the design of [the matcher](../track-identity.md), which listed it as a limit.

**Symptom.** An export that changed both the order and the content of two untitled streams of one language replaced each track with the other's stream.

**Cause.** Order decided whenever nothing contradicted it, although nothing could.

**Fix.** Order decides only if an exchange of two pairs would show in a title, a flag or the content. Otherwise the upload is refused with the `--map` options.

**Cost.** Each recut of a film with two such streams needs `--map`, or titles on them.

**Test.** `equal_streams_that_both_changed_need_a_choice`, and the random exports in `crates/core/authoring/src/tracks/tests.rs`, which now exchange such streams too.
