# A stream that Studio left out overwrote the next dub

**Found by** an independent model-run test.

**Symptom.** Studio saved English and French, and left out the AC-3 stream between them. After `upload FILE --subtitle`, "French" played the English 5.1 stream.

**Cause.** Studio numbered only the streams that it saved, and the same file was mapped by those numbers.

**Fix.** [One inventory](../stream-inventory.md) numbers every stream. An earlier upload selects tracks only by position in a complete record.

**Cost.** A film from an earlier Studio can need `--map` once.

**Test.** `web/tests/studio-inventory.test.js`, and `numbers_from_another_program_select_no_track`.
