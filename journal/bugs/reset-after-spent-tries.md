# A reset outlasted the answer before it
Area: TCP and gateways

- **Showed.** In a test, a gateway lost a primary's packets for 0.7 s, and still answered its questions. The program had answered and then reset the connection. The client got the reset, and none of the 16 segments.
- **Found by** reading [the bound on copies](storm-of-copies.md), which had caused it, and was never released. An independent check's 2,956 such connections, under cuts and heavy loss, did not reach it.
- **Cause.** A segment was dropped after four tries, since TCP would repeat it. After a reset TCP doesn't, and the reset had sixteen.
  Before that bound the same case passed, but one with a loss of a second before the reset did not.
- **Fix.** A segment that is out of tries is kept until its client acknowledges it, and goes ahead of each reset, through the same gateway (`delivery/src/spent.rs`). A request that the program has taken back is dropped, as before.
- **Test.** `an_answer_comes_before_its_reset_*`, `a_reset_brings_nothing_that_*` and `copies_that_go_with_resets_die_out`, in `delivery`.
- **Cost.** One more lookup for each client's packet, in a map that is usually empty; it was not measured. Up to 16 MB for a primary, for 260 s, beyond which the oldest go.
  Behind a queue of 3 s, 16 segments and a reset are sent 336 times in all, and not 80. No segment goes with a reset after its 64th send.

**Weighed.** Sixteen tries for every segment would have made a storm four times as large, and still have lost those that ran out before the program's close.
