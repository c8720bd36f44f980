# Subtitles that a row gained got another track's price

**Found by** an independent model-run test.

**Symptom.** With French subtitles priced by `publish`, German ones that the row gained cost the same, although a row's subtitles are free.

**Cause.** `import` named no offer for them, so the storefront applied its rule for a new track.

**Fix.** `import` offers the tracks that its revision adds for free. The owner's `--offer subtitles=`, and the earlier price of a track that returns, have precedence.

**Cost.** One more request to the routers when `import` releases a revision.

**Test.** `added_subtitles_are_free_unless_the_owner_has_priced_all_subtitles`.
