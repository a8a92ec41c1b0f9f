# A handover was ordered again every second
Area: The kernel and memory

- **Showed.** In the start of [a thousand real nodes](../runs/thousand-real-nodes.md), two machines lost 45% of their time to their hosts. One promoted 4,287 primaries in two minutes, where its share was 250.
  Services reached term 110. Their events said `took over again` every 1.2 s, two terms on each time.
- **Cause.** The placement named an heir on such a machine. The primary handed over, the backups deposed the heir 0.4 s later for its link, and the winner obeyed the placement again.
  Control takes that wish back when it sees the heir lead. But nodes report less often in a large fleet, so it never did. Nor did it count the flight against that node, since it had seen no primary change.
- **Fix.** Control goes by the term, and by the successor's word on whom it fled from. A flight from the heir ends the wish, and counts against the heir's node.
- **Test.** `a_handover_is_not_ordered_again_when_the_primary_has_fled_*`, in `control`.
- **Cost.** None known. A drain that has no other heir names the same one again.
- **Not enough.** In the next run, ten `apply` commands at once kept the controller from placing one such service for two minutes, and it reached term 140. The loop's wish was then taken back.
- **The second fix.** A primary that had fled by itself already refused the role for 10 s, unless the placement had changed. That rule now covers every way of losing the role, so the loop takes 11 s and not 1.2, with no word from control.
  The test is `an_heir_that_has_been_deposed_*`, in `replica`. It costs 10 s in a drain whose heir is deposed while no controller notices.
