# Two revisions of evicted films block each other (open)

**Found by** an independent model-run test, on real processes.

**How it showed:** Beside two archives, two revisions of one byte each hung for 207 s and failed, although each film alone fitted the headroom.

**Cause:** An upload leases the saved packs that it reuses, which then need three replicas and never give way. Admission counted only new packs.

**Attempt:** A request admitted and booked those replicas through the existing command (21f07409). The later upload was refused at once, and the script held. It was undone, because an independent model-run test found two regressions:

- It charged replicas that already existed against a headroom that does not credit them on unequal tabs, so repeating the upload of a `safe` film failed. Refusing only because of other bookings would avoid that.
- A booking belongs to a title and not to a lease. Beside the lease of a killed run, the whole film stayed booked for a minute after each finished revision. That needs the lease in the booking's row.

**Expected failure:** `repeated_uploads_whose_evicted_packs_do_not_fit_together_do_not_block_each_other` (simulated).
