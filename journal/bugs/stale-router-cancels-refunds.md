# Stale router cancels refunds

Found by an independent model-run test of the storefront. With one router cut off, 27% to 37% of the checkouts for a
deleted title succeeded, and refunds were lost.

**Cause.** Any router's answer from its local catalog replaced any earlier one.

**Fix.** Only an answer that has passed a read barrier is stored. Without one, an ordinary open shows whether routers
answer at all; it can stop sales, but neither resume them nor cause a refund.

**Cost.** Without a leader a check takes 2 s, and a hidden title stays hidden.

**Test.** `leaderless_router_resumes_no_sales`.
