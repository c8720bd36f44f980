# Adding a track vanished with its view

**Found by** an independent model-run test, in Chromium.

**Symptom.** A reload during "Encoding the audio" left no prompt, card or track. An error was never shown on another tab, and "Changes saved"
appeared on another film and cleared a typed price.

**Cause.** Only transfers had a record and a prompt. Every other action reported to its own form, even one that had left the page, and
then reloaded whichever view was open.

**Fix.** A track is a transfer with a record, whose card appears once its form is gone. Every task causes the prompt. Any action that
ends under another view reports in a card and reloads nothing. Typed input is kept for each view, and causes the prompt too.
Always using a card was rejected, because a wrong encoding or language is corrected in the form.

**Cost.** A resumed track is encoded from its start.

**Test.** "an edit that ends in another view…", "a reload asks before it interrupts a track…" and "typed names survive…" in `web/tests/studio-forms.test.js`.
