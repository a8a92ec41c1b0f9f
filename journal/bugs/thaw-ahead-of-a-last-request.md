# A thawed gateway's requests cost another gateway's last request
Area: TCP and gateways

- **Showed.** `last request 77 was lost after gateway frozen`, in seed 14094 of `old-bytes`. That was one of 5,000 fresh seeds, at 60abcd99 and after the bounds on [questions](storm-of-questions.md) alike.
- **Found by** the simulator.
- **Cause,** as traced in a like seed, 691. One gateway was frozen, and the primary lost power. A request and its reset came through the sound gateway, and waited in the new primary's queue for 0.3 s.
  The other gateway thawed meanwhile. Its requests took their turn by the earliest that they could have come, and so went first. Though stale, they moved the horizon to the latest, which made the waiting request stale too.
  A frozen gateway's backlog waited only for last requests with sure dates. In 14094 the sound gateway's path had grown to 80 ms, and the new primary had yet to confirm that, so its dates were 160 ms wide.
- **Fix.** A replay is sorted in three grades: sure, wide, and in doubt. Each waits for the last requests of the better grades. The horizon alone guards confirmed writes, and is unchanged.
- **Test.** `a_last_request_whose_path_has_just_grown_*`, in `ingress`. Its first two drafts passed without the fix: a far gateway with a known path has dates of only half a round trip.

## A reset ahead of its own bytes

- **Showed.** Seed 20911, one of the next 15,000.
- **Cause.** A reset goes just ahead of a later SYN, which may want its port. A paused backup passed on an old copy of the connection's own SYN, and that drew the reset ahead of the request.
- **Fix.** A SYN that is older than the reset draws nothing. Test: `a_reset_goes_ahead_of_the_next_connections_syn_*`.

## A gateway that woke as the wait for it ended

- **Showed.** Seed 40222, one of the next 10,000. It stopped `make simulate` in 0.4.
- **Cause.** The gateway had frozen with a message that it had already made, and had missed one replay, so the next primary waited only 50 ms for it. It woke 30 ms into those. Its request came at once, but its answer was 160 ms away, and with no round trip a packet may be of any age.
  A gateway with such dates gets a round trip of its own, but not while it is still awaited.
- **Fix.** An awaited gateway that brings a request with no round trip gets a whole wait from then on, once. Test: `a_gateway_that_wakes_just_before_*`, in `ingress`.
- **Cost.** Up to 0.3 s in a failover, if that gateway then fails again, or is behind a long queue.
