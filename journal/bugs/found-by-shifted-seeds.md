# Four old faults showed when a change shifted the simulator's seeds
Area: Replication

- **Found by** the tests of `replica` and of the simulator, after [a primary began to judge its own disk](primarys-full-disk.md). That added timers, so each seed played another run.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| An idle service with syncs of 2 s never came to rest | The membership that struck a slow disk off the record of absences was itself slow to be stored, and put it on again | A voter that answers goes on record only if it lacks an epoch | `a_slow_disk_is_on_record_until_*` |
| A backup was copied again and again, and was `protected` in between | A copy that ended within a second of the log's end counted as current, though the log no longer reached it. That ended the slowing of the program | It is current only if the log can feed it | `a_lease_ends_when_its_holder_*` |
| With syncs of 360 ms, two split votes in a row cost over 3 s, in one seed of 1,500 | A voter granted a pre-vote, which made a candidate, and then stood too, since it came first in the order | After a term in vain, one that has yet to ask stands aside | `a_restart_costs_four_syncs_*` |
| A gateway's garbled dates panicked a primary | A wait that stands for any longer time overflowed | The packet then has no place | `garbled_messages_cause_no_panic` |

- **Cost.** If the candidate that a voter has stood aside for can't win, the next try waits 0.7 s.
- **A test was wrong too.** `a_new_gateway_lets_nothing_out_*` healed a gateway's links in the instant that it cut the primary's power. A last request to record could then still arrive, and the gateway rightly held the service. It now lets that message be lost first.
