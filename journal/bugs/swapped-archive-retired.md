# An archive retired the one with which it had swapped paths

**Found by** a model-run review, and confirmed by a test on real processes.

**Symptom.** Two stores exchanged their paths, and one node started first. Routers retired the other archive without a check
of its sole copies, and refused it when it started.

**Cause.** A node remembers its keys by path, and took any change of the key for the erasure of the former store.

**Fix.** The node records whether its current key was created at that path, and routers retire former keys only for such a
node. Any other still answers for them after a reboot.

**Cost.** One field in wire version 3. If an existing store takes the path of a lost one, the lost key needs `archives retire`.

**Test.** `archive_identity::archive_does_not_retire_the_one_with_which_it_swapped_paths`.
