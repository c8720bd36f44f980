# A truncated dub was accepted if the film's picture ended early

**Found by** an independent model-run test of [a fix](trimmed-flac-is-refused.md) that was never released.

**Symptom.** `upload` padded a half-truncated FLAC dub with silence if the film's sound outlasted its picture.

**Cause.** The dub had to cover only the picture.

**Fix.** It must cover the sound too.

**Cost.** None.

**Test.** `refuses_a_dub_that_is_shorter_than_its_header_declares`.
