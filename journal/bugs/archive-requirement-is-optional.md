# Routers outside the packaged unit required no archive

**Found by** an independent model-run audit, from reading.

**How it showed:** A router with a hand-written file saved films that a mass closure of tabs loses.

**Cause:** `requires_archive` was false unless the packaged file or unit set it.

**Fix:** It is true by default with `[tls]` or a `wss://` public URL; see [the options](../required-archive.md).

**Cost:** Such a cluster without an archive refuses uploads after the upgrade, until it has one or sets the key to false.

**Test:** `router_with_tls_requires_an_archive_unless_its_file_says_otherwise`.
