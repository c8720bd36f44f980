# An encoding for one legacy subtitle file garbled every UTF-8 row

**Found by** an independent model-run test.

**Symptom.** After `import --subtitle-encoding fr=windows-1252`, "Été" was on sale as "Ã‰tÃ©".

**Cause.** The option applied to all rows, and a named encoding outranked valid UTF-8.

**Fix.** In `import`, a file or stream that is valid UTF-8 and not only ASCII is read as UTF-8.

**Cost.** None.

**Test.** `named_encoding_spares_utf_8_rows_and_can_be_corrected`.
