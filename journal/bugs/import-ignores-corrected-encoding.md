# `import` ignored a corrected subtitle encoding

**Found by** an independent model-run test.

**Symptom.** The repeat exited with 0, and the garbled text stayed on sale.

**Cause.** The step's key lacked the encoding.

**Fix.** [The record of each row](../import-records.md) has the hash of the decoded text. A film whose own stream was read in another encoding is saved again.

**Cost.** None.

**Test.** `named_encoding_spares_utf_8_rows_and_can_be_corrected`.
