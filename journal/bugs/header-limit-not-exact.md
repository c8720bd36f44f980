# Requests with over 64 KiB of headers were accepted

**Found by** an independent model-run test.

**Symptom.** A router answered a request with 66 KiB of headers.

**Cause.** hyper compares `max_buf_size` with its buffer only while the headers are incomplete, and one read can pass it.

**Fix.** Routers and the storefront also set `max_header_size`.

**Cost.** None.

**Test.** `header_length_limit_is_exact`, for the router.
