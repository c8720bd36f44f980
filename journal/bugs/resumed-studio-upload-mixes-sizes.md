# An upload that Studio resumed after an upgrade mixed two packaging versions

**Found by** an independent model-run test.

**Symptom.** A film was reported as 2560x1440, and every frame was 1920x1080.

**Cause.** A stored step was named only by its track and part.

**Fix.** A step's name has the packaging version.

**Cost.** An upload that is paused over such an upgrade is prepared again.

**Test.** "an upload resumes no step of another packaging version" in `web/tests/studio-transfers.test.js`.
