# An archive survived, or exited with 0, after a panic

**Found by** an independent model-run audit, from reading.

**How it showed:** A panic of the driver ended the process with status 0, so systemd did not restart it. One of the catalog follower or of a write left `/health` at 200.

**Cause:** The closed event channel looked like a termination, and nothing awaited those tasks.

**Fix:** Each of them ends the process with an error.

**Cost:** None.

**Test:** `node_fails_when_one_of_its_tasks_panics` and `serving_fails_when_the_driver_has_stopped`.
