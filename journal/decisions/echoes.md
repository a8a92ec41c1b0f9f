# Heartbeats that echo each other
Area: Failover

- **Problem.** Delays were timed between two clocks, so a drift of over 0.1% made a link look slow for good. And a machine that was heard but heard nothing was never suspected, so a copy from it hung: a stall of 6.3 s.
- **Choice.** Each heartbeat repeats the time on the last one that came the other way, and says how long ago that came. Round trips take one clock, and an echo that stops changing shows a deaf peer.
- **Result.** The simulator's heartbeats use its ordinary clocks again, which differ by up to 1% and start anywhere. A primary that goes deaf during a copy costs 1.6 to 2.3 s (five runs).

**Drift.** The simulator's drift had been narrowed after seeds failed, which our rule forbids. The options:

| | |
|---|---|
| let the usual delay rise by 1% | a link that turns 20 ms slow would be usual again after a second, about when it is noticed |
| estimate each peer's rate | a fit, with its own window and outliers, and a restart to recognise |
| round trips (built) | the other clock times only how long the echo was held, at most 400 ms, so it errs by 4 ms at worst |

A link was already as bad as its worse direction, so nothing is lost by adding the two. The rule that took any delay of over a second for a restart went too.
While a node's wall clock is not the one by which Linux times arrivals, as under the campaign's clock faults, its links are now not timed in either direction. Before, one way was.

**Deafness.** The first idea was to abandon a copy when its source is a primary that says it is isolated. That leaves a *backup* that goes deaf as a source, and the same stall.
The rule that should have covered both was "heartbeats end a copy from a failed source", so the detector now suspects a node that has been heard for a second
without a new echo. Only time in which heartbeats both go and come counts, so the end of a partition, or of the observer's own pause, raises no suspicion.

The simulator had missed this because its copies failed at once behind a cut. They now hang, and one ending deafens a copy's source: without the new rule, 44 of 800 seeds fail.
Tests: `detector`'s `nodes.rs`, and `lagging::a_primary_that_goes_deaf_*`.
