# The list of rentals had the price of a lost offer

**Found by** a model-run review of the storefront.

**Symptom.** `lowest_price` in `/api/rentals` was that of a chapter whose data was lost. No page shows that field there.

**Cause.** Only the catalog filtered the offers.

**Fix.** Both use `summarize_title`. A hidden title keeps its listed price, because no price means a free offer.

**Cost.** One query per listed title.

**Test.** `price_in_the_list_of_rentals_excludes_lost_offers_unless_all_are_lost`.
