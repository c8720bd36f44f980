# Requiring an archive

## Problem

Without an archive, [a mass closure](bugs/closure-leaves-packs-unreadable.md) loses saved films under any scheduler. The dashboard warned
of that, but an operator who skipped the archive's step got a cluster that reported uploads as saved.

## Evidence

`blindcast sim scenarios/churn-burst.toml --large-units`, simulated, one run each:

| | Lost chunks | Packs that lost their last replica on tabs |
| --- | --- | --- |
| No archive (an earlier run) | 9.2% | 942 at the end |
| `--set storage.archive_mbit_s=250` | 0 of 318,912 | 939 at some time |

The run with an archive ends before its repair does: 606 of 10,404 packs still lack a replica, which the evaluator reports as a violation of P7.
Space is not the cause: the replicas need 68% of the quota. 0.3.0 ends with 493 such packs, and with `--set duration_s=1800` none remains.

## Decision

With `requires_archive`, routers refuse the preparation of a new title, so that nothing is encoded in vain, and the admission of new packs for a
saved one. A repair needs no admission, so it works: refusing it would lose the film that the rule protects. At first, a repair that
relocates chunks into new packs still asked for admission, so a corrected film could not be restored. An independent model-run test found that.
Such a repair now books no space either, so one that does not fit is refused at a placement instead of at once.
The rule asks for an *enrolled* archive. An upload already waits for the receipts of an enrolled one that is offline.

| Where the default is set | Result |
| --- | --- |
| In the program, for every file without the key | Rejected: hand-written files of trial clusters that follow the earlier manual would refuse uploads |
| Only in the packaged `router.toml` | Rejected: an upgrade keeps the old file, so the clusters that have run longest without an archive would stay unprotected |
| The package's upgrade script edits the file | Rejected: the file is the operator's, and configuration management would undo the edit |
| In the catalog, at `catalog bootstrap` | Rejected: it has the same gap at an upgrade, and needs a command to turn it off |
| **In the packaged file, and as `--require-archive` in the packaged unit, which an upgrade replaces** | The file's key has precedence. A cluster that followed the manual has an archive, and sees no change |

That left routers that were started in another way. Since 0.5.0 the program also requires an archive with TLS, which browsers need everywhere but on their own machine.

`blindcast cluster`, `demo` and the runners write their own files, so they need no archive.

## Limits

Each router applies its own setting, and an upload may use any router. The commit is checked as well as the admission. A revision that was committed before the last archive was
retired stays in effect, but [its upload fails](bugs/retirement-saves-unarchived-upload.md).
