# One owner request ended a router

**Found by** an independent model-run test of the guards.

**How it showed:** A removed member sent an `Undelete` of 90 MB whose headers consisted of empty tracks. With 2 GiB per
router, 0 of 3 kept running (3 of 3). An enrolled member's request also entered the log, so every router decoded it.

**Cause:** A track takes 2 bytes on the wire and 56 in memory, and counts were checked after decoding. Any `Members` row
allowed a long request, and the headers were proposed unchecked. Empty stripes expanded 24 times.

**Fix:** A key that is not enrolled may send 16 KiB, in one part. The decoders of tracks, key ranges, locations, stripes,
ticket ranges and an `Undelete`'s headers keep no element after the first that makes the value invalid, so a value takes
at most about four times its encoding. The router validates revisions and headers in the decoding job, and looks up the
deleted title, before it proposes. incomplete-owner-requests-unbounded.md bounds the sum of all requests.

Failing in the decoder would be simpler, but a log of 0.2.0 can have such a value in a rejected command, and a router
that cannot decode its log does not start. A truncated value is rejected as the whole one was.

**Cost:** An `Undelete` may have 2^24 key ranges in all of its headers, which is 65 tracks of 1,000 chapters in each of
256 revisions.

**Test:** `decoding_keeps_no_element_after_the_first_that_exceeds_a_limit`, `request_beyond_a_limit_does_not_enter_the_log`
and `long_request_of_a_removed_member_is_refused_at_its_first_part` in `router-core/tests/guards.rs`.
