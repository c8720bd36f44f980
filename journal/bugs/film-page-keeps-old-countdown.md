# A film's page kept an old countdown

Found by an independent model-run test. A page that stayed open said "The premiere has started" for a canceled one,
counted down to a moved one, and stayed "Sold out" after the showing.

**Cause.** It fetched its state only when it got the focus.

**Fix.** A visible page asks again every 30 to 60 s, and within 7 s of each scheduled change: the last moment for a move,
the start, the end, an offer's window and a rental's end. It announces a start only from a state that could no longer move.

**Cost.** Two requests every 30 to 60 s for each visible film's page. A cancellation can take that long to show.

**Test.** `waiting-room.test.js`.
