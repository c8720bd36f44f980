# Studio squeezed a MOV file whose track header alone declared its aspect ratio

**Found by** an independent model-run test of the clients, which patched the header itself.

**Symptom.** A 720x576 film with a header of 1024x576 and no `pasp` box was saved as 5:4 (3 of 3).

**Cause.** The demuxer takes the pixel ratio only from `pasp` and the bitstream.

**Fix.** From packaging version 3, `VideoSource.adoptDisplaySize` derives it from the header's size and the first frame's, as ffmpeg does. It ignores
a header within 1% of the frame's ratio or the known display ratio, transposed or not, and that of a track with a clean aperture. The first
version lacked the transposed display ratio, and so distorted a rotated anamorphic film, as an independent model-run test found.

**Cost.** One more decoded frame for such a file.

**Test.** "an MP4 keeps the aspect ratio that only its track header declares" in `studio-ingest.test.js`.
