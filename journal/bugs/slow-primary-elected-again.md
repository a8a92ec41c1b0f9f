# A primary that heard slowly was elected again, twice over
Area: Replication

- **Showed.** With 300 ms on everything sent to the primary, clients waited 3.6 s in 2 runs of 18, and 2.7 to 2.9 s in three more. The logs show the same node deposed and elected every 1.3 s.
- **Cause.** Such a primary goes on sending entries. A backup granted the other's pre-vote and stood aside for 700 ms, then took one more entry, and so had to refuse the real vote. It still stood aside,
  and nobody else could win but the old primary, whose log was the longest.
- **Fix.** A voter that refuses a real vote because its own log is longer stands at once.
- **Test.** `a_voter_stands_at_once_if_the_candidate_that_it_stood_aside_for_has_fallen_behind`, in `replica`.
  `replica_process::a_primary_is_replaced_when_only_what_is_sent_to_it_is_delayed` then waited 1.3 to 2.0 s in 36 runs.
- **Cost.** None known.
