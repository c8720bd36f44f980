# Operator commands skipped documented locations of `operator.toml`

**Found by** an independent model-run test of the guards.

**Symptom.** The file was not found beside the default `client.toml`, nor in `/etc/blindcast` if `BLINDCAST_CONFIG` was set.

**Cause.** The lookup knew only an explicit client configuration, and did not test which file exists.

**Fix.** It takes the first documented location that exists.

**Cost.** None.

**Test.** `operator_file_is_found_beside_the_default_client_configuration`, which fails without the fix.
