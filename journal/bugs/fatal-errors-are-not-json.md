# The units' fatal errors were not JSON

**Found by** an independent model-run test of upgrades and buckets.

**How it showed:** `error: cannot bind TCP ...` and the backups' results were plain text (3 of 3).

**Cause:** The last error bypassed the log format, and the backup units set none.

**Fix:** It follows `--log-format`, and the router's and the backups' units pass `--json`.

**Cost:** None. A panic is still plain text.

**Test:** `monitoring::fatal_error_is_a_json_line_in_the_json_log_format`.
