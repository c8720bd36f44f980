# A long history blocked every edit

**Found by** an independent model-run test of the command line.

**Symptom.** With 50 revisions of 21,600 chunks at 10 Mbit/s, `edit` failed after 30 s while 36 MB arrived.

**Cause.** The parts of a response were not progress, and the request was repeated behind its own answer.

**Fix.** Each part is progress and postpones repeats, for uploads and for the command line's single requests. The same
edit took 43 s and 49 MB on a shaped link.

**Cost.** Every edit still downloads all manifests, and a history above 512 MiB cannot be sent.

**Test.** `revisions::long_history_on_a_slow_downlink_is_progress`.
