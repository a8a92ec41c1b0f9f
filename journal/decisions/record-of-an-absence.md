# Two old disks were believed after a gateway's silence
Area: Failover

**In short.** Disks that show one wait for the witnesses.

- **Showed.** One copy was off. The two other disks were rolled back, and the gateways stayed off until the nodes were up. `exec` then read 1 where 21 had been confirmed. The service held only once a gateway was back.
- **Cause.** A rally of all disks gave a silent gateway 1 s. That is right if each commit is on a disk that is not old. With one copy away, the two others may be the only ones that had it.
- **Fix.** The primary puts a voter on record as away, in a membership. A rally of all disks that finds such a record waits for each witness, for `forget`, or for `--trust-disks` (`replica/src/rally.rs`).

| Option | Verdict |
|---|---|
| Always wait for each witness | No. A power cut beside one dead gateway would need an operator. |
| Wait if one log is shorter | No. A spared backup is always behind, by any number of entries, and an idle service's absent copy by none. |
| A field in what replicas know of each other's disks | No. It is sent in the middle of two messages, so it needs a translation for protocol 6, and a sync of its own when the service is idle. |
| The membership's list of those absent at a drop, also with no gateway dropped | Chosen. Release 0.3 reads it, and its own drops count as such a record. |

- **When a copy is away.** After two roll calls, 0.4 s, without being current. With no delay, a machine whose process ends a moment before the others' would be on record in every power cut.
- **Who must answer.** Dropped witnesses too: one may have returned since, and served alone. The model finds that loss without them. An answer is enough, and need not vouch, or a power cut of the gateways too would never end by itself.
- **When it doesn't apply.** If one of the two that stayed has kept its vote, its disk is not old. So reboots in turn beside a dead gateway wait for nothing.
- **Cost.** One membership when a copy goes, and one when it is back. The first needs a witness, so later commits wait a round trip to a gateway. No time constant was added: the two calls are the roll call's.
  If machines lose power over a second apart while a gateway is dead, the service now waits for the operator.
- **What is left.** Old disks from before the record, with silent gateways; and a witness that has restarted and lost its last second. The model `rally` shows both (`Limit`), and no other loss within its bounds.
  In each, all machines are as after a harmless power cut.
- **Tests.** `two_old_disks_that_record_an_absence_*` in the model and the simulator's scripts, whose oracle no longer excuses this loss; `old_disks::disks_that_record_an_absence_*`; `power::a_power_cut_under_load_*`.
- **Runs.** 400 seeds of each of the simulator's seven mixes passed, and 400 of `old-disks` with five replicas. The model takes 4.2 million states for this. With the wait taken out, the oracle reports a stale promotion.
