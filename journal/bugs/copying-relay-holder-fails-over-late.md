# A relay-only holder that copies leaves two silent routers late (open)

**Found by** an independent model-run test of recent changes.

**Symptom.** Both routers of a sole relay-only holder went silent. The first seek took 2.2 to 2.5 s (8 of 8), against 1.4 to
1.8 s before 0f09739f.

**Cause.** A regression of [the longer wait for pongs](relayed-copies-stall-with-three-routers.md).

**Not attempted.** That change was kept, because it prevents the loss of a title.

**Test.** `tests/known-bugs/history/copying-relay-holder-fails-over-late.py`, which is expected to fail.
