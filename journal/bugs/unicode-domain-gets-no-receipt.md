# An address with a Unicode domain got no receipt

**Found by** an independent model-run test.

**Symptom.** A mail server without SMTPUTF8 could not take it.

**Cause.** The library validates the domain's ASCII form, but keeps the text.

**Fix.** The domain is stored in ASCII.

**Cost.** None.

**Test.** `address_has_a_public_domain_in_ascii`.
