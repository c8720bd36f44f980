# Studio refused a Matroska file for a disabled track

**Found by** a model-run review, as a lead that a test then confirmed.

**Symptom.** A file with a disabled AC-3 track beside enabled AAC was refused.

**Cause.** Studio shows disabled audio to its demuxer, which could then choose it as the default. A disabled 7.1 track
failed the downmix, and a disabled sole video track was hidden.

**Fix.** The default is an enabled track if there is one. A disabled track that cannot be converted is left out with a
note. Disabled video is used if there is no other.

**Cost.** None.

**Test.** In `studio-ingest.test.js`, "an MKV is not refused for a disabled track".
