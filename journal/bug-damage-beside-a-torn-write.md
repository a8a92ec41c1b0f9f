# Damage to a log's last batch passes for a torn write if the next write is torn too

- **Showed.** In a unit test only. One sector of the last synced batch is bad. A power cut has let a later sector of the next batch land, but not its header. The store starts without the synced batch, and reports nothing.
- **Cause.** The next batch overwrites the [double](bug-last-batch.md) that would have mended the damage. With neither copy whole and no later header, the bytes are those of a batch that was never synced.
- **Open.** The replica is then an old disk, by one batch. The others notice or survive that as they do any old disk, so it takes a second such disk, and the restart of every gateway, to lose an answer.
  Keeping every double would close this case, for twice the room in the log and twice the reading at a start. That was not tried. It would not change what a group can promise:
  a disk that loses the whole end of a file holds exactly what it held a moment earlier, which nothing on that disk can tell.
- **Test.** `store::damage_to_a_synced_batch_is_noticed_even_if_a_power_cut_has_torn_the_next`, in `image`, is expected to fail.
- **Cost.** None.
