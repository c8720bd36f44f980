# Another member could take a deleted title's ID

**Found by** an independent model-run test of the guards.

**How it showed:** After the owner's `delete`, another member committed one byte under the title's ID. The owner's
`undelete` and a second `upload` of the file both failed (4 of 4).

**Cause:** `authorize_upload` checked only the live `Titles` row, which a deletion removes. Tombstones are keyed by owner
first, so nothing looked them up by title.

**Fix:** `FormerOwners` indexes the tombstones by title. The first `BeginTerm` fills it, so earlier logs replay as they
did. An ID without a live title is open only to its former owners. If a takeover has already happened, the operator
deletes the other member's title, after which the first owner can use the ID again.

**Cost:** One row of 48 bytes for each deleted title, for ever.

**Test:** `guards::deleted_title_s_id_stays_with_its_owner`; `guards::log_without_a_term_replays_the_takeover_of_a_title_s_id`
shows the replay.
