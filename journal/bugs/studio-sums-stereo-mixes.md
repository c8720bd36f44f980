# Studio added up three stereo mixes of one stream

**Found by** an independent model-run test.

**Symptom.** Of six channels labeled L R L R L R, Studio saved the sum, so all languages played at once.

**Cause.** Only the command line selected one mix.

**Fix.** Studio uses the same selection from packaging version 6 on, and names the channels that it leaves out.

**Cost.** None.

**Test.** `web/tests/studio-streams.test.js`.
