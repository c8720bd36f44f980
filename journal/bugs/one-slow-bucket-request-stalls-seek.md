# one-slow-bucket-request-stalls-seek

**Found by** an independent model-run test of seeks.

**Symptom.** One slow range request to a bucket made a seek take 4.3 s.

**Cause.** Every read of that range, hedges included, joined the one request.

**Fix.** The archive repeats a request once after 4 times the smoothed duration, or 300 ms, and takes the first answer. The script's seeks
took 430 to 565 ms.

**Cost.** One more GET for each slow one.

**Tests.** `range_cache.rs`: `request_that_never_ends_is_repeated`.
