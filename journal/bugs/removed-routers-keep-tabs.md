# Removed routers that were cut off kept serving a withdrawn link

**Found by** an independent model-run test of the core.

**Symptom.** Four of seven routers were cut off from the quorum, but reached the tabs. After `routers remove` for each, as
the withdrawal's error advised, a takedown succeeded, and the link still played 60 s later (3 of 3).

**Cause.** A router learns of its removal only from the leader, and withdrawals stop counting it at once.

**Attempt.** Routers refused to remove one whose heartbeats arrived through tabs, and kept relaying denials to removed ones.
The finder's script still removed the routers, because tabs leave the minority that has the leader, and then relay nothing.

**Fix.** `routers remove` asks the router itself, and refuses if it runs without a leader. The withdrawal's error and the
manual say to stop such routers first.

**Cost.** A running router that is cut off must be stopped before its removal. Removing a silent one takes up to 2 s more.

**Limit.** A router that neither the leader nor the operator's machine reaches cannot be told from a stopped one.

**Test.** `running_router_that_is_cut_off_is_not_removed` in `crates/apps/router/src/commands/routers.rs`.
