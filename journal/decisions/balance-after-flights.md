# Balance leaves alone what clients' waits have arranged
Area: Operating and security

**The problem.** On eight separate servers with noisy hosts, at 4191a199, forty services changed their primaries about 100 times in 300 s with no fault. A third of those were the controller's, which evens out the counts of primaries.
It passed refugees on within a second. And whenever a starved machine had been quiet for 35 s, it gave that three or four primaries, which fled again 1 to 40 s later. No server was busy, so none of those moves gained anything.

**Choice.** A node that uses under 60% of its cores hands nothing over for the sake of counts, if a primary has fled from or to either end in the last hour. A hot node still does, and a drain or a restart of a node clears its record.

| Option | Why not |
|---|---|
| Never even out the counts among nodes at ease | A node that has been rebooted would lead nothing until the others were at 60%, and each of those would stall more services in its crash |
| Only lengthen the 35 s | It doubles already. That does not stop the passing on of refugees, which goes to sound machines |
| No balance while any primary of the fleet has lately fled | Among 300 machines that may be always |
| Go by the stolen time that a node reports | That is a mean over a minute, and the spells that drive primaries away last seconds |

Test: `nodes_that_are_at_ease_keep_the_primaries_that_have_fled_*`, in `control`. Its gain on separate machines has not been measured by itself.
