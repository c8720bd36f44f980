# An outage of the name servers hangs the storefront

Abandoned calls of `getaddrinfo` occupied all blocking threads. [Name resolution](../name-resolution.md) has the fix.
Test: `expired_addresses_are_used_until_they_are_renewed`.
