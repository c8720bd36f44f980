# New cut cancels lost rental refund

Found by an independent model-run test of the clients. Publishing a new cut of a lost title withdrew the refunds of
rentals that stayed on the lost cut.

**Cause.** Availability belonged to the title, and only the revision on sale was checked.

**Fix.** It belongs to each revision, and a check covers every revision on which a rental or an unpaid order depends. A
rental is compensated when its revision returns, or when it moves to another.

**Cost.** One request to the routers for each such revision in a check.

**Test.** `publication_resumes_only_the_rentals_that_leave_a_lost_revision`.
