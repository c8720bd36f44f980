# Any member got a share of, and a veto on, a pass by joining its collection

**Found by** a model-run audit of the journal.

**Symptom.** By the code, a proposal had every film of the collection.

**Cause.** A collection is a label that any owner can use, and a proposal had no other way to name films.

**Fix.** A proposal can name its films: `--films`, and "Leave out" in Studio. Giving a collection an owner was rejected, because existing ones have none.

**Cost.** The request's format has changed.

**Test.** `proposal_that_names_its_films_gives_others_of_the_collection_no_share_and_no_veto`, `festival.test.js`.
