# Viewers outside the territories saw prices in lists

**Found by** an independent model-run test, as a lead.

**Symptom.** The catalog and the list of passes had prices, although the manual says that such viewers are told instead.

**Cause.** Only a title's and a pass's own page checked the address.

**Fix.** A catalog card says so, and the list omits such a pass.

**Cost.** The list of passes reads their films' listings.

**Test.** `lists_tell_a_viewer_outside_the_territories_so`.
