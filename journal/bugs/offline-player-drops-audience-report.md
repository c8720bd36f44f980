# An offline player dropped its report

Found by an independent model-run test. A whole viewing counted as 0 plays and 1 completion.

**Cause.** A report that got no answer is not repeated, because the storefront may have counted it. That included one that never left the device.

**Fix.** The player sends no report while the browser is offline, and sends it once it is online.

**Cost.** A report is still lost on a link that is dead although the browser thinks that it is online.

**Test.** `storefront.test.js`.
