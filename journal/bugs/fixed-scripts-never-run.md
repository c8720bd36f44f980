# Four scripts of fixed bugs ran nowhere

**Found by** an independent model-run audit.

**Cause.** `scripts/test` only compared the lists of `tests/known-bugs`, although four scripts were kept because no ordinary test is as strict.

**Fix.** `scripts/test` runs them, after the Rust tests and before the browser tests. The simulator has no bucket, so replacing them was not possible.

**Cost.** 46 s on 32 cores. At a load of 40 to 50, the slowest seek of `bucket-repair-starves-seeks` took 967 ms of the promised 2,000, and
`slow-bucket-connections-delay-refill` took 19 s of 40.
