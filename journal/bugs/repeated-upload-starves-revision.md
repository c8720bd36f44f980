# Uploads that changed nothing made another device's revision fail

**Found by** an independent model-run test of [the fix that caused it](../late-requests.md). No release has it.

**Symptom.** While one device kept repeating a saved upload, another's `upload --revision-of` failed after 32 attempts.

**Cause.** Each repeat raises the title's version. The refused commit started another attempt, which read the whole source again.

**Fix.** After a conflict the uploader looks the title up, and repeats only the commit if nothing but the version has changed.

**Cost.** A real conflict takes one more lookup.

**Test.** `frequent_repeats_of_an_upload_do_not_starve_another_device_s_revision`.
