# An admitted upload failed while tabs were only silent

**Found by** `sweep`, in the simulator: seed 88200254.

**How it showed:** 13 of 22 tabs were paused for 21 s, and an upload failed with "no space".

**Cause:** Their quotas stopped counting within seconds, the headroom turned negative, and an uploader gives up after 5 s of that.

**Fix:** If the quotas of silent tabs that still have sessions would cover the deficit, the error is temporary. Those sessions end after 30 s.

**Cost:** One number in each gateway's load. If the tabs never answer, the upload fails up to 30 s later.

**Test:** `admitted_upload_waits_for_silent_tabs_whose_space_it_needs` (simulated).
