# A lagging router called a restored link revoked

**Found by** an independent model-run test of the core.

**Symptom.** `member add` ran just after a follower had lost its link to the leader. For up to 3.2 s, that follower refused the member's
links as revoked, which viewers take as final (3 of 3).

**Cause.** `member add` does not wait for followers, and a follower needs 2 s or more to notice that it is behind.

**Fix.** A router passes a read barrier before it refuses to open a link for a removal or a takedown, as it does for an unknown revision. If
the barrier fails, the link is unavailable there, and the viewer asks another router.

**Cost.** One read barrier per such refusal. Without a leader, such a link fails as unavailable instead of revoked or taken down.

**Test.** `suspended_link_is_refused_only_after_a_read_barrier`.
`router_that_is_behind_does_not_assert_a_takedown` now answers the current router's barrier, and keeps its assertions.
