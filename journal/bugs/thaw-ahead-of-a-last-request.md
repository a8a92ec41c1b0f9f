# A thawed gateway's requests cost another gateway's last request
Area: TCP and gateways

- **Showed.** `last request 77 was lost after gateway frozen`, in seed 14094 of `old-bytes`. That was one of 5,000 fresh seeds, at 60abcd99 and after the bounds on [questions](storm-of-questions.md) alike.
- **Found by** the simulator.
- **Cause,** as traced in a like seed, 691. One gateway was frozen, and the primary lost power. A request and its reset came through the sound gateway, and waited in the new primary's queue for 0.3 s.
  The other gateway thawed meanwhile. Its requests took their turn by the earliest that they could have come, and so went first. Though stale, they moved the horizon to the latest, which made the waiting request stale too.
- **Open.** No write was undone, and the request had not been acknowledged. A stale request must move the horizon, since it goes in later without another judgement. To let exactly dated input go ahead of doubtful input was not tried.
