# A new primary repeats only the latest 20,000 resets

- **Showed.** By reading. A new primary [repeats the last minute's resets](bug-lost-reset.md), and must seek a gateway for each. It has room for about 25,000 such packets.
  Beyond that it dropped them by their addresses: the latest as readily as those that had long arrived, and the first packets of live connections too.
- **Cause.** It can't know which resets the old primary had released, and the room for a search is bounded.
- **Open.** It now repeats the latest 20,000, which fit. So a client is left waiting only if more than that were committed and not released, and only until it next sends.
  Sending the rest in later epochs was not tried.
- **Test.** `the_latest_resets_of_a_crowd_are_sent_again`, in `tcp`, which asserts the latest and is expected to fail for the rest.
- **Cost.** None.
