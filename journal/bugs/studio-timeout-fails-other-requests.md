# One timeout in Studio failed every pending request

**Found by** an independent model-run review of the code.

**Symptom.** A revocation that followed an unanswered health poll by 19 s reported a timeout of 20 s after 1 s. A long reply that was still arriving timed out too.

**Cause.** A timeout canceled all requests of the client, and progress did not extend it.

**Fix.** A timeout cancels its own request, and starts again if a part of a reply has arrived meanwhile.

**Cost.** A reply that stalls halfway is reported after up to 40 s.

**Test.** "the timeout of one request to the routers fails no other" in `web/tests/studio-states.test.js`. The extension has no test.
