# A healed router called a valid link revoked

**Found by** an independent model-run test of the core.

**Symptom.** A router was cut off while a title was taken down and the takedown was lifted. As the cut healed, a
download failed with "the link has been revoked".

**Cause.** The router got the takedown in a relayed heartbeat before the log brought the lift. Opens pass a read barrier
before such a refusal, but reads of an open title did not.

**Fix.** A read gets `Unavailable` for any denial that a later command can undo. The viewer then opens the title again,
and that open decides.

**Cost.** A viewer of a title that is really withdrawn gets the final error one round trip and one read barrier later.
It gets no data meanwhile.

**Tests.** `read_of_an_open_title_gets_no_final_denial_for_a_suspension`.
