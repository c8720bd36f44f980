# An upload reported "no space" when the tabs' disks hung

**Found by** a model-run test of storage, as a lead, and confirmed in simulation.

**Symptom.** The stores of all tabs became unavailable just after an upload started. It failed with "no space" on empty tabs.

**Cause.** Such tabs do not count, so their quota is missing from the headroom. Only the upload's first request checked the number of tabs.

**Fix.** Every refusal for lack of space says "too few tabs" while fewer than three count. There is no cost.

**Test.** `upload_reports_too_few_tabs_when_their_stores_hang`.
