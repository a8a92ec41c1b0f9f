# The simulator and the models never tried two bad disks, deletions, or a recovery with machines gone
Area: Testing

- **Showed.** They passed with all of those broken. Two seeds in a million also stalled, by a fault of the toy TCP.
- **Cause.** Storms ruined one disk, replicas deleted themselves, and the operator waited for every machine. The toy's timer doubled while its output was held.
- **Fix.** Three more mixes, with faults timed at delicate moments and gateways that are replaced; deletions by the controller's rule; two more endings; an oracle that also
  watches what an operator sees, and knows the one loss that can't be noticed; and the model `rally`. The toy's timer runs from the release.
- **Test.** `no_answer_is_forgotten_however_many_disks_are_ruined`, and three deliberate bugs that it must catch.
- **Cost.** Every seed plays differently than before. Links still ignore the placement.
- **Exact excuses.** The oracle took a gateway for silent for 3.5 s after any cut. It now must have been asked for a second by that very process, with no answer. What it was asked to record counts beside what it let out,
  and a term may come twice only if no gateway remembers it. The script about a copy from an emptied source passed where no copy began, and now requires one.
- **Later.** A gateway that records nothing was caught by a stale promotion in about one seed of thousands, so a change of timing lost it. A script now plays that order of events.
  The right to hold after one lost disk no longer counts a restarted gateway that has let something out since.
  One seed in 200,000 found a deadline in the past, which cost only a turn: a step of applying that met only memberships had no action to show. A step now counts epochs (`restart_tests::a_long_run_of_memberships_*`).

## A handshake that outlives the load

Three of 17,000 fresh seeds failed with "an idle service is not silent": 9100671 of `recoveries`, 9100610 of `old-and-empty` and 9101921 of `usual`.
In the two that were traced, a client had given up a handshake, and a failover came before its reset was believed. A new primary believes that reset only [once the port is used again](foreign-reset.md), so TCP repeats the SYN-ACK for 120 s. Such a service is not yet idle, and the check was wrong.
It now waits while a socket is half open, fails if one is after 150 s, and then demands the same silence as before.
