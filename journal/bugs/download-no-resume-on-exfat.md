# A download to exFAT never resumed

**Found by** an independent model-run test of the command line.

**Symptom.** `resumed_chunk_count` was 0, and a hidden directory stayed.

**Cause.** The work directory had to have mode 0700, which exFAT cannot store.

**Fix.** A directory is accepted if a new private one beside it gets the same owner and mode.

**Cost.** None.

**Test.** None in the project, because mounting exFAT needs root. On an exFAT image, an interrupted download resumed
with 22 chunks.
