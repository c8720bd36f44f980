# "Leave out" failed once two films of a pass were unpublished

**Found by** an independent model-run test.

**Symptom.** Each attempt was refused with the other film's ID.

**Cause.** Studio named all other films in the new proposal.

**Fix.** It also leaves out those that have left the collection, and names them in its question.

**Cost.** None.

**Test.** `festival.test.js`.

The first fix took the published films from the card, which can be one poll old. Its browser test then failed whenever no poll had followed the deletion. Studio now lists the passes again when the button is pressed.
