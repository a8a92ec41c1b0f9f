# A known queue became a path when the prompt gateway failed with the primary
Area: TCP and gateways

- **Showed.** One of two gateways had a queue of 0.9 s, which the primary knew. The other gateway and the primary were restarted at once. 26 to 35 of 47 aborted writes through the queue then undid confirmed ones, and all 47 in the next round, with no fault.
- **Found by** an independent check of the gateways, by a model.
- **Cause.** The [saved ties](overtaken-request.md#a-queue-that-is-older-than-the-primary) are by the last primary's clock, and only a gateway of that record could tell how that clock stood. The prompt one came back with a new clock. So the late one set the measure, and was saved as prompt.
- **Fix.** While there is input, the primary saves a reading of its clock four times a second. A backup keeps the one that has reached it quickest, and a new primary reads the ties by that too (`overtaking/primary_clock.rs`).
  It is a lower bound, as a gateway's is, so a slow backup only knows less.
- **Test.** `so_it_is_if_the_prompt_gateway_fails_*` and `the_clock_of_an_earlier_primary_*`, in `replica-process`.
- **Cost.** A record of about 16 bytes, and a look at it whenever a backup applies epochs. A new primary that is 0.25 s farther from all gateways than the last now takes them all for late.
- **Open.** A backup keeps this in memory. If all nodes restart together with every prompt gateway, only the time of day could tell, and two machines' may differ by more than any queue. That is part of the [known issue](../../docs/reference/known-issues.md#connections) of queues that count as paths.
