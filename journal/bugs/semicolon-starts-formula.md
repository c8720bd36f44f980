# A name could start a formula after a semicolon

**Found by** an independent model-run test, as a lead.

**Symptom.** By the code: a spreadsheet that splits at semicolons may run the second half of `a;=1+1`. No spreadsheet was tried.

**Cause.** Only a cell's start was escaped.

**Fix.** So is the text after each semicolon, tab and line break.

**Cost.** Such a name gets an apostrophe.

**Test.** `no_part_of_a_cell_starts_a_formula`.
