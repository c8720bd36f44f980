# silent-routers-delay-open

**Found by** a model-run audit of the journal.

**Symptom.** A client whose first routers were silent needed over 4 s to open a film.

**Cause.** A new client makes five attempts, which last 4 s, and races seven more routers once. With over 12 routers, or once a router had answered STUN, the others stayed untried. A peer that had lost its sessions raced all of them, but a new one did not.

**Fix.** A new peer whose five attempts have had no challenge races the routers that it has not tried, 1.3 s after its start.

**Cost.** One connection to each of those routers, at most once in 30 s.

**Test** (simulated). `new_viewer_finds_the_only_running_router_of_twenty_within_two_seconds`.
