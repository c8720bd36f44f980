# An offer that was added to a film with `--window all=` was on sale at once and for ever

**Found by** an independent model-run test.

**Symptom.** A recut's third chapter was sold a month before the film's window.

**Cause.** A listing kept windows only for the offers that it had.

**Fix.** The listing keeps the last window for `all`, `chapters` and `subtitles`, and a new offer starts with it. A listing of 0.4.0 has no such record, so it uses the window that its offers share.

**Cost.** A listing of 0.4.0 whose only offer has `--window film=` gives later chapters that window too.

**Test.** `added_offer_gets_the_last_window_for_all_offers_of_its_kind`.
