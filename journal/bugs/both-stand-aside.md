# Two backups each stood aside for the other, and no election ended
Area: Replication

- **Showed.** A primary lost power on a crowded machine, while one backup's packets left 40 to 50 ms late. Clients waited 16.2 s, through five terms, and 7 s of that came after the delay had ended. Nothing was lost.
- **Found by** [an independent check of the promises](../runs/checks-of-0.4-promises.md), by a model.
- **Cause.** A backup is reluctant if its node is short of cores, loses 30% to its hypervisor, or is to lead nothing. It then ranks itself last, which the others don't know.
  So if two requests for pre-votes crossed, the reluctant one stood aside for the other, and the other for it, by the order that all compute. Both woke together, and neither stands aside twice, so they split the vote.
  Each new term began that again, and after three the pause grew as if the disks were slow: to 3.3 s, and then 9.6 s. Both backups had just handed over for want of cores.
- **Wrong guesses.** That the third replica, back without a vote, was awaited as a slow voter. And that the delay was enough: 15 crashes beside one late backup cost 0.44 s at most.
- **Fix.** A replica that has already asked compares by the common order. Reluctance still makes it ask later, and stand aside until it has.
- **Test.** `reluctant_backups_whose_requests_cross_*`, in `replica`. Without the fix, 7 of its first 15 cases took 2 to over 60 s, with as little as 25 ms each way. With it, all 108 take one term and under 0.7 s.
- **On real daemons,** with one backup in maintenance and both 60 ms late, eight standstills of the primary cost up to 4.7 s before, the last ending only as it woke. They cost up to 1.2 s after.
- **Cost.** A reluctant backup that is first in the common order now wins if the requests cross. It has the role until its node hands it over.
- **Checked** by reading, by another model. The rank decides only who stands aside, and no vote. Those who have asked defer by one order, and nobody defers to one who has not, so no cycle is left while they agree on that order.
- **Why nothing saw it.** One test had distance and another reluctance, and none had both. The simulator never makes a replica reluctant.
