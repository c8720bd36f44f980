# A rendition that 0.2.0 added counted as another export

**Found by** an independent model-run test of the clients, as a lead that it saw twice.

**Symptom.** After 0.2.0 had added a rendition, `upload FILE --rotate-keys` was refused as if the latest revision were
from another file.

**Cause.** Without a recorded origin, a revision counted as an edit only if it changed nothing but subtitles and dubs.

**Fix.** Renditions may differ too. The main picture and the sound still identify the file.

**Cost.** None.

**Test.** `revision_without_an_origin_that_adds_a_rendition_is_from_the_same_file`.
