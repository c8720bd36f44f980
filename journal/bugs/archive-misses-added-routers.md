# A running archive never learned of routers that joined after it

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Once the routers that it knew had died or been replaced, the archive stored no command, and no upload ended
(4 of 4).

**Cause.** It read the list of routers only when it began to follow one, and ignored a failure of that request.

**Fix.** It reads the list again after each stored file, because a change of the routers is a command, and after a
failure. The request runs beside the next poll.

**Cost.** One small request per stored file.

**Test.** `administration::archive_follows_routers_that_joined_after_it`.
