# Owners' requests that arrive late

A command that fails in a network outage leaves its request in the kernel's send buffer. TCP retransmits it after the
process has exited: a tester saw a deletion arrive 52 s after its first transmission. By then the owner had run `upload`
again and read "Saved", and the deletion erased every replica.

Each such request was already conditional on the state that its sender saw. The gap was a later command that *confirms*
that state without changing it: an upload of a saved revision, or a repeated deletion. The rule is now that a command
which confirms a title's state also changes something that earlier requests depend on.

| Later command | What it changes | What that voids |
|---|---|---|
| An upload that adds no revision | `AffirmTitle` raises the title's version, and adds 1 µs to `Title::updated`. | A deletion, by the owner or the operator, and a commit. |
| A repeated deletion | It raises the title's version. | An undeletion and a commit. |
| A takedown, its end, a new link or a publication | It adds 1 µs to `Title::updated`. | A deletion. |
| The end of an upload | The catalog keeps the owner's last 256 released leases. | A reservation. |

The code is in `crates/core/catalog/src/versions.rs`.

## Options

- **An expiry in each request, or `SO_LINGER` 0.** Both narrow the window and neither closes it: a proxy can hold the
  request, and an upload of a saved film takes under a second. An expiry also depends on clocks.
- **An upload ends the title's other leases.** That voids late commits but no deletions, and it stops a second device's
  upload at once, even if the first one then fails.
- **Raising the version when an upload starts.** An upload that fails would void the commit of one that is running. The
  version rises when the upload is about to be confirmed, and the command is conditional on the latest revision.
- **A version in deletions too.** They already name `Title::updated`, the operator's as well, so the smallest change of
  that time serves without a second condition.

## Cost

An upload that adds no revision commits one more command. Another device's commit is then refused, and
[repeated](bugs/repeated-upload-starves-revision.md) after one lookup. Not measured.

## Limits

- A co-producer's publication and a viewer's rental do not void a failed deletion. Its error says that it may still take effect.
- A reservation that arrives after 256 later releases of the same owner uses quota until its lease expires.
