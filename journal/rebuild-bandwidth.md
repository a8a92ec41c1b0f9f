# Keeping rebuilds out of the way of epochs

- **Problem.** After a rack is lost, whole images travel beside live epochs.
- **Choice.** Give copies their own connections and a budget for each node, nearly all of it for the three most urgent.
- **Result.** It was chosen by reasoning, and not compared with others.

After a rack is lost, each surviving node sends and receives several whole images while its live epochs go on.

- A copy has its own connection and, at each end, a thread at nice 10. Only `Image::import` runs in the event loop, one chunk a turn.
- The daemon has one budget for sending and one for receiving, and tells each replica process its share. A receiver keeps to its share by
  reading slowly, so the two daemons need no agreement.
- Equal shares would finish every copy at the last moment, and a strict queue at both ends can deadlock. So three copies get nearly
  all (fewest current copies first, then oldest), and the rest trickle at 1/64 of that weight.
- The first 4 MiB of a copy are free, so a replica that was briefly away doesn't wait behind large rebuilds.

Chosen by reasoning, not by comparing measurements.
