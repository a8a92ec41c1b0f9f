# After an outage, a connection that has just moved gigabytes waits for its own timer
Area: TCP and gateways

- **Showed.** A connection sent 3.2 GiB in 13 s, and then a request during a power cut of 38 s. It was answered 15 s later than a new client.
- **Found by** an independent check of clients and real servers.
- **Cause.** A connection [takes no segment that is older than its last 2 GiB](old-segments-after-wrap.md). A new primary counted no time since those, as its clock may be ahead, so it dropped the gateway's replay.
- **First fix.** The time until the last activity that the old primary saw, on any connection, now counts.
- **Second fix.** Each milestone also saves when its segment left its gateway, by that gateway's clock (`tcp/src/provenance.rs`). A segment that reached the same process later is newer, however long the outage was and whatever the nodes' clocks say.
  A gateway that was cut off while the upload went on elsewhere carried no recent milestone, and so shows nothing.
- **Cost.** About 19 bytes more with each packet on its way into the sandbox, and a record for each GiB. It counts once the image is upgraded to state version 3.
- **Open.** The wait stays if the replay comes from another gateway, or from one that has restarted since the gigabytes.
- **Test.** In `tcp`, `a_replay_is_taken_after_an_outage_if_the_gigabytes_were_moved_long_before` and `the_gateway_that_carried_the_gigabytes_*`. `..._that_follows_the_gigabytes_at_once`, whose replay has no such proof, is expected to fail.
- **Weighed.** To count the outage itself means to believe clocks that may all be ahead after a power cut. A mistake there gives the program wrong bytes, so the wait stays.
  A backup's own monotonic clock could bound an outage that it has lived through, but not a power cut.
  What would do is an order that needs no clock: each packet names the last commit that its gateway had heard of, and each milestone its epoch. That changes both the gateways' messages and the saved state, and was not built.
