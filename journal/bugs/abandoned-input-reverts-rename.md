# Abandoned input reverted a later rename

Found by an independent model-run test of the fix. A name and a track's removal that were left behind in Edit returned
unmarked, and the next save reverted another page's rename and removed the track. A deleted film's input kept the
prompt before an unload active. 0.4.0 discarded such input.

**Cause.** Studio restored a view's input without comparing the saved value that it was typed over, and never dropped
any.

**Fix.** A field whose saved value has changed shows that value, and a notice quotes the typed one. Other restored
input is announced, with **Discard input**. A deleted film's input is dropped.

**Cost.** None.

**Test.** `studio-forms.test.js`.
