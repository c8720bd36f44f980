# A title could not be edited after `undelete --root`

**Found by** an independent model-run test of the command line.

**Symptom.** After the restoration of an earlier deletion, `edit` said that it could not keep the video.

**Cause.** The device remembered the later epoch as current, so the edit opened a new one, in which nothing can be
inherited.

**Fix.** The restored epoch becomes current on the device that restored it, and on any whose latest known root is the
signed parent of the restored revisions. A device that missed the last deleted revision must still rotate the keys.

**Cost.** `client.toml.state` has one more optional field.

**Test.** `title_can_be_edited_after_an_earlier_deletion_was_undone`.
