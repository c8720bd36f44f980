# A drafted time changed its time zone

**Found by** an independent model-run test, in Chromium.

**Symptom.** A draft's "until 20:00" in Paris became 20:00 in Tokyo once another computer published a premiere there. A window without
a premiere forgot its zone, and choosing the zone again moved the window by 8 hours.

**Cause.** The draft stored local times without their zone, and the menu reinterpreted every time in the form, published or typed.

**Fix.** The draft stores the zone with the first typed time, and keeps it after publication. The form converts published times to that
zone, and sends the published instant for each time that is unchanged. A premiere is announced in another zone only if the member
chose one or changed its time. Storing a window's zone in the listing was rejected: once no choice moves a time, it would only be a label.

**Cost.** To correct a published time's zone, the member also types the time again. Times that 0.4.0 drafted have no zone, and still use the published one.

**Test.** "choosing a time zone does not move a published window" and "a drafted time keeps its zone…" in `web/tests/studio-drafts.test.js`.
