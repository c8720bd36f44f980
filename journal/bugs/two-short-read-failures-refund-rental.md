# Two short read failures without a leader refund a rental that played (open)

**Found by** a model-run review, and shown by an independent model-run test of recent changes.

**Symptom.** With 16 titles and no leader, the tabs paused twice for 5 s, 10 s apart. A rental that had played to its end was
due a refund (5 of 5).

**Cause.** A failed read counts until its own title's next check. It is the remainder of [an earlier
bug](two-short-faults-refund-played-rental.md).

**Not attempted.** The storefront could check a failing title again at once.

**Test.** `tests/known-bugs/operator/two-short-read-failures-refund-rental.py`, which is expected to fail.
