# A damaged link gives 500

Found by an independent model-run test. A link whose `#` had become `%23`, or was dropped, got an empty 500.

**Cause.** The fragment became a file name, which was too long for the file system.

**Fix.** Such a path is redirected to the player. Other unknown paths get a page, and invalid queries a sentence.

**Cost.** The keys of such a link reach the storefront's proxy, as they did before.

**Test.** `explains_damaged_links_and_unknown_addresses`.
