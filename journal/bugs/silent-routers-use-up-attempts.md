# silent-routers-use-up-attempts

**Found by** an independent model-run test of seeks.

**Symptom.** When 10 of 12 routers went silent, a fifth of the viewers needed over 4 s for a seek, or failed.

**Cause.** A peer that lost both routers tried five others, and each silent one kept its slot for 4 s.

**Fix.** If no attempt has a challenge after three round trips (at least 195 ms) and the margin of an overdue ping, a viewer or tab opens timing
connections to all untried routers for 1 s. The first two that answer become attempts. Replacing the silent attempts instead would abandon a
distant router that is the only one running.

Overloaded routers also look silent ([real-machines.md](../real-machines.md)). So the margin grows with their load, a peer races at most once in 30 s
and not once its backoff throttles it, and a peer that never had a session does not take part.

**Tests.** `viewing/failover.rs` (simulated): `connected_viewers_seek_in_two_seconds_if_ten_of_twelve_routers_pause`, in which 7 of 40 took 4.3 to 4.4 s
without the fix. `races_the_untried_routers_once_and_later_if_they_are_busy` checks the bound. In two runs of the script, none of 40 viewers was late.

**Cost.** With twelve routers, a peer has up to five more connections for 1 s per outage. The restart of all routers under 20,000 peers was not repeated.
