# Stalled reader never closed

Found by an independent model-run test of the storefront. Ten connections whose clients had stopped reading were open
after 110 s.

**Cause.** No timeout covered writes.

**Fix.** `TCP_USER_TIMEOUT` is the idle timeout, which also covers a closed receive window.

**Cost.** None.

**Test.** `write_fails_if_the_client_stops_reading`.
