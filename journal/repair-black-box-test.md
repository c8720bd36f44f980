# An independent test of adaptive replication

## Method

Someone who had read only the manual ran `blindcast cluster` with three routers, 6 to 16 native tabs, up to two directory archives and Chromium, at 2844bc40.
Titles were raw files of 24 MiB in 27 to 31 packs. Churn killed a tab every 1 to 2 s, and started a new or an earlier one. After each step a script compared
`status` with the pack files on the running tabs and with `/api/v1/status`. Downloads were compared with the source's hash. Each case ran once, on a heavily loaded machine.

## Results

No case lost a chunk that the manual promises to keep, no download was wrong, and `status` never named more holders than had the file.

| Case | Result |
| --- | --- |
| Churn beside two archives | Every pack settled at two counted replicas, and the titles stayed `safe` |
| One archive is destroyed under churn | Three replicas at the first check, 13 s later. With `"demand"`, which had left 57 of 81 packs on no tab, 8 s later |
| It returns with an empty disk | It enrolled under a new key, the former one was retired, and the packs went back to two replicas |
| It returns with a disk from before two uploads, while the other is stopped | It had all 81 packs within 3 s, and the packs had three replicas |
| Both are destroyed under churn, or paused | Three replicas, and nothing lost |
| Both are destroyed together with 4 of 16 tabs | **`"adaptive"` lost one of four titles**, with 5 of its 27 packs. `"full"` lost no pack. The [manual](../docs/operator/cost.md#archives) names that risk |
| Half of a running archive's files are deleted | They were restored at about one pack per second, over a minute. Until the scrub reached a pack, `archives list` counted it and its target stayed at two |
| A tab returns with a deleted title's packs, and another with damaged ones | Both kinds were deleted within 6 s, the link stayed dead, and `undelete` restored the title |
| Only those tabs remain | The titles were `archive-offline`, or `lost` without an archive, and `safe` again when the others returned |
| Chromium closes and reopens | It counted again within 2 s, and copied nothing |
| It returns with a damaged, a headless and a missing record, and a deleted title | Its 12 intact packs were spare. When a holder left they counted, and it copied only the other two |
| `relies_on_returns`, without an archive and with one | Two replicas once the tabs were returning ones, and three again within 25 s of churn by strangers |
| The dashboard | Its counts agreed with the files. Visit lengths read "Unknown" after 10 departures, and 22 s after 44 |

The alert rules were read against these figures, but no Prometheus evaluated them.

## Found by reading afterwards

With `relies_on_returns`, each departure of an archive counted as a closed tab's replica of every pack. After two restarts, the loss of that archive
would have left packs at two replicas without any offline one. Archives no longer count.

A directory archive learned of a missing file only when it read it. With a large store, packs could therefore stay at two replicas for up to the scrub's
30 days while only one archive had them. It now lists its store after the first failed read, as a bucket does.
