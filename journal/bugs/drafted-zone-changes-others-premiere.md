# A drafted time zone replaced that of a later premiere

Found by an independent model-run test of the fix. With a window drafted in Paris time, a publication announced in
Paris a premiere that had meanwhile been published for Tokyo, without a notice. 0.4.0 kept Tokyo.

**Cause.** The drafted zone was compared with the published values in the draft's own zone, so it was never outdated.

**Fix.** The zone is compared with the premiere's. An outdated zone still applies to the form's times, but to the
premiere only after **Use my value**.

**Cost.** None.

**Test.** `studio-drafts.test.js`.
