# "Too many other devices" stayed over a playing film

Found by an independent model-run test.

**Cause.** The refusal shared a field with the errors of opening a link, which only the next opening cleared.

**Fix.** It has its own field, which the next play clears. That play asks for the lease again.

**Cost.** None. **Test.** `storefront.test.js`.
