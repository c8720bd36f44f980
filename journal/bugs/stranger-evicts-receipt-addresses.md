# A stranger made the storefront forget viewers' addresses

**Found by** an independent model-run test.

**Symptom.** After 101,000 anonymous addresses, a confirmed payment got no receipt.

**Cause.** The bound kept the newest addresses, whoever had given them.

**Fix.** It spares viewers with an order or a paid rental.

**Cost.** None.

**Test.** `flood_of_addresses_evicts_none_with_an_order`.
