# A node at its download limit ran ever more copies

**Found by** `upload_waits_while_the_archive_stores_earlier_uploads`, after another fix changed the order of the simulation's events.

**Symptom.** An archive that may download one pack per second ran 32 copies at once, and finished none for 16 s. An upload with a stall
timeout of 20 s failed.

**Cause.** A node adds half to its copy slots unless its measured rate is near its limit, and otherwise removes a sixteenth. At a low limit
replies are rare, so the measured rate often fell below it.

**Fix.** A download whose next request waits for the limit is saturated, whatever was measured. There is no known cost.

**Test** (simulated). `archive_at_its_download_limit_adds_no_copy_slots`.
