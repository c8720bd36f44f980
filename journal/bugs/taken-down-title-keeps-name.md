# `/api/names` had the name of a title that was taken down

**Found by** an independent model-run test, as a lead.

**Symptom.** Every other public route hid it.

**Cause.** The query ignored the denial.

**Fix.** It omits a title that the routers refuse. One that has only lost data keeps its name, which the dashboard needs most.

**Cost.** The dashboard shows the ID of such a title.

**Test.** `title_that_is_taken_down_has_no_public_name`.
