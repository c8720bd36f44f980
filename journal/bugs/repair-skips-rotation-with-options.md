# A repair skipped a rotation with other options

**Found by** an independent model-run review of the fixes to the commands. Its script was lost, so the case was rebuilt
from its name.

**Symptom.** After `upload FILE --rotate-keys --rendition 144p` and a total loss, `upload FILE` succeeded and restored
only the first revision.

**Cause.** A source fingerprint covers the options, and related revisions were found by chunk IDs, which differ between
epochs.

**Fix.** A repair covers every revision whose origin is its video file, and packages each one that is the first to use a
lost pack. Without an origin, equal segment lengths identify the picture in another epoch.

**Cost.** A repair with options also fails while an earlier revision of that file has a lost track from another file.
Each such edit costs one more packaging and hash pass.

**Test.** `repair_covers_a_rotation_with_other_options` and
`repair_covers_a_rotation_with_options_and_without_an_origin`.
