# A `delete` that had failed ended a link that was granted since

**Found by** a model's review of [an earlier fix](late-deletion-erases-saved-title.md), which covered only `upload`.

**Symptom.** The deletion's request arrived minutes late, after `grant` or `publish` had succeeded, and deleted the title.

**Cause.** A deletion is conditional on `Title::updated`, which neither command changed.

**Fix.** The registration of a link, and an owner's publication, add 1 µs to that time, in the command line and in Studio.
The registration also fails if the title has been deleted since its check. See [late requests](../late-requests.md).

**Cost.** One catalog command for each publication. A running `delete` must [repeat its request](grant-fails-deletion.md) after a new link.

**Test.** `new_link_and_publication_void_an_earlier_deletion` covers the routers. No test covers the request of `publish`.
