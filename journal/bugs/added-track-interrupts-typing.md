# An added track interrupted typing

Found by an independent model-run test of the fix. When a track was saved while the member typed in Edit, the field
lost the focus and the later keys. 0.4.0 did the same.

**Cause.** A reload makes the view inert and replaces it, and only the values were restored. Restoring the focus alone
would still lose the keys that are typed during the reload.

**Fix.** The focused field stays editable while its own view reloads, and its focus and selection move to its
replacement.

**Cost.** Enter does not submit during the reload.

**Test.** `studio-forms.test.js`.
