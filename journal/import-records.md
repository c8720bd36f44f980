# What a repeated import applies

## Problem

`import` recorded the hash of each step's inputs: absolute paths, modification times and all cells. Any difference repeated
the whole step, with `publish --latest`. Model-run tests found seven bugs in that rule. It [sold a private cut](bugs/import-sells-private-revision.md),
[restored deleted films](bugs/moved-catalog-is-published-again.md), [reverted edits](bugs/import-reverts-subtitle-edits.md),
[skipped a returning file](bugs/import-skips-returning-file.md), and [repaired nothing](bugs/import-does-not-repair.md).

## Decision

The progress file has one record per title: its published cells, the hash of the poster and of each subtitle file's decoded
text, and the revision that `import` saved. A run applies the difference between a row and its record.

| Question | Options and choice |
| --- | --- |
| Compare a row with the listing instead? | No. That cannot tell a changed cell from the owner's later change. |
| What identifies a row? | Its film's title, which follows from the content. Row numbers and paths change. A path, length and time only cache the hash. |
| When are files hashed? | All before the first row. Hashing each at its row starts sooner, but a record can be dropped only once every row is known, and an interrupted run would then leave that of a replaced film. |
| How are subtitles changed? | By an edit of the revision on sale. An upload would package the video again, and replace Studio's tracks with ffmpeg's. |
| And with a private latest revision? | The subtitles fail their row. An edit follows the latest revision, so publishing it would release the private one. |
| A changed row of an unpublished film? | It waits. Any publication lists the film again. |
| A crash between an edit and its record? | The repeat accepts a latest revision that has this edit's fingerprint and directly follows the one on sale. The fingerprint alone would also accept the owner's same edit of a private cut. |
| The progress file of 0.4.0? | Its hashes are computed again. If the files match, the row gets a record, with its cells if those match too. For a moved row, a revision's fingerprint shows whether its files are the same, and the row fails if not. Failing every moved row was tried first, and left no remedy but publishing all of them again. Counting its cells as published [skipped a changed price](bugs/upgraded-import-skips-changed-price.md), and applying all cells of a changed row [reverted one](bugs/upgraded-import-reverts-price.md). Such a row must now equal its listing once, or it fails with the differing columns. |

## Cost

A new film is read once more. Each unchanged row costs two requests to the routers and one to the storefront. A title with
a permanently lost earlier revision is packaged again in each run. None of these was measured.
