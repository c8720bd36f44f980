# An operator's command that failed over undid a later one

**Found by** an independent model-run test of [an earlier fix](operator-commands-do-not-fail-over.md), whose regression it was.

**Symptom.** The router of a `takedown --lift` paused after the commit. The command ran again 25 s later, and undid a takedown
that had been confirmed meanwhile.

**Cause.** The repeat read a new base index, although the first copy was not known to have failed.

**Fix.** It keeps the first base index, so any change of that setting since then rejects it. The command then fails with "may
have taken effect", because that change may be its own.

**Test.** `repeat_at_another_router_does_not_undo_a_later_command`.
