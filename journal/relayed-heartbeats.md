# Heartbeats and denials through tabs

## Problem

Routers that lost their route to each other could not tell a split from a failure. Each side repaired the other's tabs: `split.toml`
copied 9 times the departed bytes. A router without a leader also honored revoked links for as long as it ran. Every tab already has
sessions with two routers, so it can carry a message between them.

## Options

These were compared on paper; only the chosen ones were built.

| Question | Option | Result |
| --- | --- | --- |
| Freshness | An increasing sequence number | A tab that withholds heartbeats can release them one by one after the sender has died. A restart resets the number |
| | Wall time in the heartbeat | A clock step kills or revives a router |
| | **Echo the receiver's own latest stamp** | Needs no shared clock or stored state. The first proof takes two rounds instead of one |
| Carriers | Every tab, every round | 6,700 sessions twice a second: 13,000 messages/s per router, as many as all its other messages |
| | A fixed few | None may connect the two routers, or they may be dishonest |
| | **A twentieth of the tabs per round, and the last one that delivered; only while a router is unreachable** | 670 messages/s during an outage and none otherwise. A single honest tab is found within two cycles of 10 s |
| Denials | A message of their own | A tab could forward heartbeats, and so stay the preferred carrier, while it drops denials |
| | **Inside the heartbeat** | Dropping one drops both |
| Numbering | The Raft index | The core and the simulator would need the index of each change, also across snapshots |
| | **A counter in the catalog** | Snapshots and backups carry it |
| Persistence | Write relayed denials to disk | Never read: a restarted router already refuses viewers until it has every command that was committed before its start (`router-recovery.md`) |

Only withdrawals are relayed. A lifted takedown, or a title that was deleted and uploaded again, stays refused on a cut-off router until it
reaches the leader.

Tabs leave a minority router within seconds, so it usually gets no denial: in a split of real processes it opened a link that was revoked just
after the split. The other routers and their tabs would have accepted its capabilities for ever, because they never forgot its clock. They now
forget it after one capability lifetime without contact. Forgetting it at once would fail the reads in progress whenever a router dies.

## Evidence

In `router-core/tests/relayed_heartbeats.rs` (virtual time), one tab of 3,000 forwards, and 600 revocations take effect within 25 s.
Capabilities that the router issued before then last another 30 s.
