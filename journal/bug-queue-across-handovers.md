# An aborted request undid a write after two handovers in a row

- **Showed.** One gateway got a queue of 0.9 s while Redis was busy through both. 260 clients wrote `old` through it, aborted after 0.2 s, and had `new` confirmed through the other.
  With two `maintain`s in a row, twice, 2 or 3 keys ended as `old` in each of three runs, and 110 in one on full cores. Single handovers and crashes undid none.
- **Found by** an independent check of the gateways, by a model.
- **Open.** The cause is not established.
