# Adding a track dropped a typed chapter name

Found by an independent model-run test of Studio.

**Symptom.** After a chapter's name was typed, Add track said "Changes saved.", and the name was gone.

**Cause.** Every action rebuilt the whole view. The same happened to a chosen track file at Save changes, to a screener's
label at a revocation, and to "Also keep the original file" when an upload ended.

**Fix.** A reload of the same view copies each changed control to the new control with the same ID. The IDs of chapters and
tracks contain the export's ID, so a value never moves to another cut's chapter. The confirmation says what is still unsaved.

**Rejected.** Saving both forms at once, because Add track would then also remove the tracks that were marked for removal.

**Test.** `web/tests/studio-forms.test.js`.
