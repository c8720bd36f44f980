# Recovery orphans purchase

Found by an independent model-run test of the storefront. 49 of 120 payments that overlapped the use of a private link
gave a rental that no browser reached.

**Cause.** The viewer's alias was resolved in an earlier transaction than the purchase.

**Fix.** The store resolves the alias in each transaction. Migration 4 moves the orphaned rows to their viewers.

**Cost.** None; each request has one transaction fewer.

**Test.** `purchase_under_an_alias_belongs_to_the_joined_viewer`.
