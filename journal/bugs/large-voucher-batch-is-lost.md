# 100,000 vouchers on PostgreSQL were stored after their request had ended

**Found by** an independent model-run test.

**Symptom.** The command failed after 90 s, and purchases hung behind a publication meanwhile.

**Cause.** Each code took a round trip.

**Fix.** One statement inserts 500 codes, and a publication asks for its lock for only a second at a time.

**Cost.** None.

**Test.** `each_voucher_of_a_large_batch_is_stored_in_few_statements`.
