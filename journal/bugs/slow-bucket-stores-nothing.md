# An archive on a slow link to its bucket stored nothing

**Found by** an independent model-run test of upgrades and buckets.

**How it showed:** At 8 Mbit/s the bucket had 0 of 104 packs after 151 s and 178 PUT requests. A catalog snapshot that
took over 3 minutes to read was never restored (slow-catalog-read-blocks-restore).

**Cause:** `object_store` limits a whole request to 30 s. Up to 32 writes shared the link, timed out together and
started again.

**Fix:** At most 8 packs are written at once. A request with a body gets 30 s plus its length at an eighth of 1 Mbit/s,
and a read fails only after 30 s of silence (`bucket_client.rs`).

**Cost:** A write of 16 MiB that hangs is abandoned after 18 minutes.

**Test:** `bucket_client::tests::transfers_outlast_the_silence_timeout`.

**Also:** A timeout on a write's progress was not built: socket buffers and proxies absorb megabytes, so the sender sees
no progress to measure.
