# In a DNS outage, a process forgot a router's IPv4 address

**Found by** an independent model-run test.

**Symptom.** The storefront could not reconnect while only the AAAA record was still cached.

**Cause.** An answer for one family replaced the known addresses of both.

**Fix.** Each family is looked up and remembered separately.

**Cost.** None.

**Test.** `answer_for_one_address_family_keeps_the_addresses_of_the_other`.
