# Seeks to a hot scene wait for holders whose uplinks have slowed (open)

**Found by** an independent model-run test of recent fixes, on real processes. It is a regression, attributed to c03e1cb from the
code and not bisected.

**How it showed:** Three holders of a 6 Mbit/s film were measured on unlimited links, which then fell to 10 Mbit/s. Twelve
viewers sought to one scene beside twelve idle tabs. In two runs 43 of 48 seeks took over 2 s, with medians of 2.7 and 2.8 s.
At 50d96b4, 0 and 1 did. None did if the holders were measured at 10 Mbit/s.

**Cause** (from the code): A router bypasses its caches whenever the holders' recorded uplinks exceed the lanes' rate, even
if the lanes would meet the deadline. No late seek corrects those records.

**Not attempted,** for lack of time. Using the lanes whenever they meet the deadline needs a rerun of the cases behind c03e1cb.

**Test:** `tests/known-bugs/history/hot-seeks-wait-for-slowed-holders.py`.
