# root-command-disables-stamp

**Found by** an independent model-run test of the operator's tools. The fix of `former-directory-counts-as-current`
caused it.

**Symptom.** After `catalog confirm-directory` as root, each restart of the router counted as a reboot.

**Cause.** Opening a store replaces its stamp file. Root's file in the sticky `/dev/shm` could be neither read nor
replaced by the router's user.

**Fix.** Every stamp file is given to the owner of the data directory, which covers the other offline commands too.

**Test.** `stamp_file_belongs_to_the_owner_of_the_directory`, which has its trigger only when it runs as root.
