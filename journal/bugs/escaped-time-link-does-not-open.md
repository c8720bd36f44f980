# A link with a time did not open once its `#` was escaped

Found by an independent model-run test. The player said "No film is selected". A receipt's escaped link got 404.

**Cause.** The storefront looked for an escaped fragment only in the path of the player.

**Fix.** It also repairs one that ends the query, and a receipt's.

**Cost.** None. **Test.** `escaped_hash_is_restored_after_a_query_and_in_a_receipt`.
