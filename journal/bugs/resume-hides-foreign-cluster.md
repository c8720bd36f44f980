# Pause and Resume hid a router's refusal

Found by an independent model-run test of the volunteer page.

**Symptom.** After a pause, the page blamed a copied profile instead of naming the other cluster.

**Cause.** The refusal was dropped in every state but two, and the tab repeats it only when its sessions change.

**Fix.** The refusal is kept until the tab serves, and a refused tab has an explanation of its own.

**Cost.** None.

**Test.** The project has none yet; the case was checked only with the script that found it.
