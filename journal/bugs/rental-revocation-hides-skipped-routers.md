# `rentals --revoke` did not name the routers that it had skipped

**Found by** an independent model-run test.

**Symptom.** It reported plain success while a cut-off router served the rental.

**Cause.** The storefront dropped the routers' response.

**Fix.** The reply has `skipped_routers` and `is_archive_pending`, the commands print them, and the background job logs the former.

**Cost.** None.

**Test.** `owner_learns_what_is_in_effect_and_a_pass_is_not_sold_without_a_film`.
