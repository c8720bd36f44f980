# concurrent-uploads-all-lose-space

**Found by** an independent model-run stress test.

**Symptom.** Six concurrent uploads that each fit were all admitted, filled the tabs, and then all failed with "no space".

**Cause.** An upload's planned length was checked once and never booked. The check also counted as free the member's other unfinished
uploads, and the title's saved revisions.

**Fix.** An upload's first reservation is the command `AdmitUpload`, which carries the proposer's capacity. The catalog compares it with
the live packs and the other titles' `Bookings`, so admissions through different routers are ordered. Reservations shrink a booking.
It is kept per title, so that a resumed run or a second device shares it. It lapses a minute after the last reservation, because a
killed upload would otherwise block others for its lease's hour.

**Remaining.** If tabs close so that the packs that are already reserved no longer fit, all running uploads are still refused together.

**Cost.** One command and one table in schema 4. Each retry of a refused upload, for 5 s, is a log entry.

**Tests** (simulated). `durability/concurrent_uploads.rs`: `saves_as_many_concurrent_uploads_as_fit_and_sends_nothing_of_the_others`,
which saves none without the fix, and `interrupted_upload_resumes_in_its_booked_space_or_loses_it_within_a_minute`.
