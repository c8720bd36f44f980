# A stranger's refused publications kept members from publishing

**Found by** an independent model-run test.

**Symptom.** 9 of 11 publications failed, because routers refused the storefront's address.

**Cause.** Each publication opened a router session before its signer was checked.

**Fix.** The check of the owner, on the existing session, comes first. An address has 4 requests in progress.

**Cost.** None.

**Test.** `publication_of_a_stranger_is_refused_before_it_opens_a_session`. In the finder's script, which adds a flood, 28 of 28 publications succeeded.
