# Limits were stored before consent

Found by an independent model-run test of the volunteer page.

**Symptom.** Typing a limit on the first visit wrote to local storage, and no button removed it.

**Cause.** Every `change` event saved the form.

**Fix.** `saveSettings` stores nothing while the mode is "off", and the start saves the form.

**Cost.** Limits that are typed without a start are lost on a reload.

**Test.** `web/tests/volunteer-consent.test.js`: "limits are stored only with the consent".
